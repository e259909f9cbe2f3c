# A run loses its head start while its results find no room in a nearly full buffer

Status: open

Harm: wrong answer

Meanwhile: give the run workers of its own, which never pass it by.

**Found by** the simulator's `HeadStartRule`. It came with [the fix](stuck-results-stop-other-runs.md) for refused verdicts that stopped a shared farm, which is kept since that was worse.

**How it shows.** From 85% of a node or of the run's share on, a worker that serves several runs gets another run's younger events first. Only the order is wrong.

**Cause.** `ResultRoom.withholds` passes the run by, since a verdict that waits for room would hold its worker. That also delays the events that would be deleted.

**Not tried.** Workers' loops could give such an event back at once, and the owner could set just that one aside.

**Test.** `StuckRunsScenarioTest.aRunWithoutRoomForResultsKeepsItsHeadStart`, which is expected to fail.
