# A change of controller during a rejoin ended a drain

Status: fixed

**Found by** the tester of power cuts, a model.

**How it showed.** A drained node gave up a rotten disk, and all lost power before its first report. It came back undrained, and took 24 replicas.

**Cause.** Only the memory of the controller that had let it rejoin told this from an operator's new disk. That was left over from [37](37-drain-forgotten.md).

**Fix.** A node's superblock has the identities that its file had before, and its report now names them. The new identity takes the drain of the latest that the map knows.

**Cost.** A few bytes in each report.

**Tests.** `PlannerTest.aDrainOutlastsADiskThatItsNodeGivesUpButNotOneThatAnOperatorReplaces`, which now changes the controller.
