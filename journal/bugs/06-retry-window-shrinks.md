# 6. The retry window shrinks to 15 s in a node with room

Status: open

**Found by** an audit of the known limits, and shown on real processes by the record tester, a model.

**How it showed.** An identical retry got `FINISHED` 16 s into a window of 5 minutes, with the buffer 11% full.

**Cause.** Deleted events have a fixed share of a node, and every window of 5 minutes or more gives way to it.

**Tests.** `RetryWindowScenarioTest.theDefaultWindowHoldsWhileThereIsRoom`, marked as expected to fail.
