# A run lost its head start while its results found no room in a nearly full buffer

Status: fixed

**Found by** the simulator's `HeadStartRule`. It came in 0.14.0 with [the fix](stuck-results-stop-other-runs.md) for refused verdicts that stopped a shared farm. The promise and the rule were then given an exception, which is gone again.

**How it showed.** From 85% of a node or of the run's share on, a worker that served several runs got another run's younger events first. The run's deletes waited too.

**Cause.** An owner guessed from a stage's largest result which verdicts would find no room, and passed the whole run by. That size never fell, so one large result could also make a leave-out or `--full-after` take a working stage for stuck.

**Fix.** Nothing is guessed. Every event is given out in its turn. A verdict that finds no room [gives way](../decisions/room-for-results.md#the-rules-in-full) if another run needs the worker, and an event that has come back like that twice is set aside until there is room.

**Cost.** Such an event is filtered up to twice in vain, and again after a change of owner. A worker without a loop must give an event back on `FULL`, or it waits there as it did in 0.13.0.

**Tests.** `StuckRunsScenarioTest.aRunWithoutRoomForResultsKeepsItsHeadStart` and the three after it. `HeadStartRule` judges full buffers again.
