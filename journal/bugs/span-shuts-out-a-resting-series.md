# New events get `TOO_LATE` in an empty buffer

Status: fixed

**Found by** a tester of 0.9.1, a model.

**How it showed.** Event numbers had a trigger type in their high bits. One type rested while the buffer passed 75%. Later 1,984 of its 3,000 new events got `TOO_LATE`, at a fill of 2%.

**Cause.** [A span](../decisions/finished-spans.md) covered the gap between the two types, which was all of the first one's future. The merger only preferred narrow stretches, and kept events were live in all of those.

| Option | What goes wrong |
|---|---|
| Never merge | A long run with sparse numbers ends in `FULL` again |
| Spare the widest few gaps | It fails with more types than that, and for a dense type beside a sparse one |
| Spare a gap whose two ends finished far apart in time | One type may begin just as the other stops, as in the tester's script |
| **Cover no gap of over 64 times the median** | Each such gap keeps a span of 112 bytes, or its page |

**Fix.** The last, in place of the preference. The median is the run's or the stretch's own, whichever is less. A stretch is cut at its wide gaps, so bursts are still merged. Only this option was built. The tester's script saves all 3,000.

**A series that lags among another's old numbers** meets [a limit](numbers-that-fill-a-node-are-merged.md). Numbers that come in clusters of under 16 are no longer merged.

**Tests.** In `SpanMergerTest`, 7 of the 12 seeds of `seriesThatHaveRestedGoOn` failed before, as did `aDenseSeriesGoesOnThoughAllItsRoomIsLessThanTheRunsUsualGap`.
