# 84. Four things that the status still gets wrong

Status: open

**Found** with [the rest of this bug](84-false-status.md). Each needs more in the nodes' reports, and no fix was tried. Each test is expected to fail.

| How it shows | Cause | Test |
|---|---|---|
| One claim with a long lease, never renewed, is not named | `RunSurvey.overdue` lists only claims that were renewed for two leases | `LiveClusterTest.namesAWorkerThatSitsOnALongLease` |
| After a majority has thawed, the last 15 s show no dead time | The figure is the median node's, and a frozen node counts none. The greatest would be wrong for a node that was cut off | `BlameTest.theDeadTimeOfAFrozenMajorityShowsAfterItsThaw` |
| A run that the farm leaves half way is not named | There are no rates by run | `BlameTest.aRunThatTheFarmHasLeftHalfWayIsNamed` |
| The buffer is called idle while every put fails on its way | Clients' reports of such puts are only a total | `BlameTest.theBufferIsNotIdleWhileEveryPutFails` |
