# A salvage ends in doubt after 3 s, whatever its timeout

Status: fixed

**Found by** `RecoveryIT`, twice, on a crowded machine. It came with [the fence](../decisions/salvage-fence.md).

**How it showed.** `cluster salvage --timeout 20s` said of every group that it may or may not have been salvaged, as the controller had yet to record that.

**Cause.** The heir gave an order 3 s in all, for its naming and for its record.

**Fix.** Once it has begun, the heir waits for the record until the caller gives up, or for 2 minutes.

**Test.** `SalvageScenarioTest.aSalvageThatASlowDiskHoldsUpSucceedsWithinItsCallersDeadline`.
