# A replay fails for events that its run finished long ago, even if filters had them whole

Status: limit

Harm: misleading

Meanwhile: replay all of a run's streams in one command, or into a new run.

**Found by** the operator's tester, a model.

**How it showed.** A stream with 10 incomplete events was replayed and filtered. A second stream, which shared 20 whole events with it, was then replayed into the same run.
That exited 1, and said that up to 10 events were finished without all their fragments. None had lacked anything that the archive has.

**Cause.** Once an event is finished and its retry window has passed, its run keeps only a count of incomplete events. Had 10 of the shared events been cut short, and the other 10 been whole,
every call would have got the same answer. That case is [a loss](replay-repeat-hides-a-loss.md), so the replay can't succeed in either.

**What failed.** A replay once trusted the run's count of events that replays had marked. That gave [false successes](replay-vouches-by-counts.md), so now it puts the rest, names the finished events and fails.

**Why no fix exists.** Call a replay exact if it succeeds just when no filter lacked a fragment that its files have.

1. *No change to the replay alone is exact.* Let one run finish event 0 incomplete and event 1 whole, and another the reverse. Past the retry window both keep the same: the finished numbers 0 and 1, and one incomplete event.
   A replay of a whole event 1 gets the same answers from both, but must succeed in the first and fail in the second.
2. *No bounded record in the nodes is exact.* Let a run finish N events, of which any subset was cut short. Replays of one event each would read that subset back. So the run must be in one of 2^N states, which takes N bits,
   and a run has no greatest length. A group keeps [256 KiB](../decisions/finished-spans.md) for a run's finished events, since more made an empty buffer answer `FULL`.

So some replays must end in doubt. These other ways to make them fewer were thought through, not built:

| Option | Why not |
|---|---|
| A second bit for each finished event, while it is remembered one by one | It clears the case that was found, but no event that is archived incomplete. A full node would remember half as many, so readouts would get `TOO_LATE` sooner |
| A count of the events that any order marked | It hides a half-put event that an operator has marked |
| Reading the archive's other streams for their incomplete events | The replay wasn't given them, and they may have been moved away |

**Tests.** In `ReplayTest`: `aPartialStreamDoesNotVouchForAWholeOne`, `aReplaysMarksHideNoEventThatWasCutShort` and `aDumpAndAnArchiveDoNotVouchForEachOther`.
`aRunThatCutAnEventShortAnswersLikeOneThatHadItWhole` shows the two runs of step 1.
