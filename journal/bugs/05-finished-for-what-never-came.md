# 5. `FINISHED` for a fragment that was never stored

Status: fixed

**Found by** an audit of the known limits, and shown on real processes by the record tester, a model.

**How it showed.** Late events of an open run got `FINISHED`, with the buffer 1% full. So did an event that never came, between the ends of a closed and emptied run.

**Cause.** A group merged a run's finished numbers into spans once they took 256 KiB, whatever room the node had. A retired run keeps only its lowest and highest number.
A number in a span got the same answer as one that is known to have finished.

**Fix.** Numbers are merged only while one of the group's nodes is 75% full. Until then a late event of an open run is saved.

`Run.traceOf` tells three cases apart: known to have finished, never begun, and uncertain. A put of the last gets the new answer `TOO_LATE`, and the summary counts it under "closed".
A retired run still knows its two ends, and every number between them if it began as many events as there are numbers. So a run without gaps says `FINISHED`, as it did.

A delete or keep still gets `FINISHED` in a span, since its token shows that the event began. Workers see no new answer.

| Not taken | Why |
|---|---|
| `EVENT_CLOSED` or `RUN_CLOSED` | They say that the fragment was never stored, which is false for a repeat |
| `UNKNOWN` | Writers would resend for ever |
| `FINISHED` with a cause, like `FULL OVERLOADED` | A program that takes `FINISHED` for harmless would go on hiding the loss. The earlier C++ and Python libraries turn a name that they don't know into `INVALID`, which is a final loss |
| A count of its own in the summary | A program that adds up the five counts would miss it |

**Past the retry window** there is [a limit](what-a-full-node-forgets.md).

**Cost.** Below 75%, 10 to 14 bytes of index for each far-apart event, which shows in the fill level. The clients' protocol is version 5. A repeat of a saved fragment can get `TOO_LATE` too, and then counts as a loss.

**Tests.** `SpanMergerTest.whileThereIsRoomAnEventMayComeHoweverLate` and `anEventThatNeverCameIsNotCalledFinished`, the two of `DeletedEventsTest` on retired runs,
`RetryWindowScenarioTest.anEventThatNeverCameToAnEmptiedRunIsALossInItsSummary`, and one for each library's writer. The audit and the simulator now allow `FINISHED` only for an event whose delete was sent.
