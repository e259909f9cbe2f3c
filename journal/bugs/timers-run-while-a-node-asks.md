# Timeouts ran out while a returning node refused every call

Status: fixed

**Found by** the tester of the record, a model, on three real nodes. It came with [the fence](../decisions/salvage-fence.md).

**How it showed.** One node was silent, and the two others restarted. They elected owners, but refused calls for 3 s while they asked whether they had missed a salvage.
Events with `--incomplete-after 1s` were marked meanwhile, and fragments that were resent without a break got `EVENT_CLOSED`.

**Cause.** An owner ran its timers whenever Raft let it commit, whether or not its node took calls.

**Fix.** It runs none while its node asks. So that time is a lapse in its service, after which clients get as long again, for leases too.

**Test.** `ReturnScenarioTest.noTimerRunsOutWhileTheNodesAsk`.
