# Empty seeds don't rejoin while the controller waits for a dead node

Status: fixed

**Found by** the simulator, on `0493a935`, at seed 9022620.

**How it showed.** No seed was in the cluster any more, and the controller's voters had been rebooted and waited for one that was gone. `declare-lost` would have ended that, but through the seeds it found no cluster.
The operator would have had to name another node.

**Cause.** Only the controller's owner [invites empty seeds](17-emptied-seeds-never-rejoin.md), so that the remains of a former cluster can't. There was no owner until the order was given.

**Fix.** A voter of the controller also invites them while it names a witness that it waits for. It does so only while a majority answers it, so a minority still can't.

**Cost.** None.

**Tests.** In `EmptiedSeedsScenarioTest`, `anEmptiedSeedLeadsAnOperatorToAControllerThatWaitsForADeadNode`, and `aMinorityOfTheControllerDoesNotTakeAnEmptiedSeedIn` for the bound.
