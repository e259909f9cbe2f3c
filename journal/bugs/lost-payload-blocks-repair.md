# A fragment with no intact copy blocks its group's repair

Status: open

**Found by** the core tester, a model.

**How it showed.** One fragment was rotten on all three disks, and all three had found that. Then a node died, and that group alone was never repaired. A node that was rolled back could rejoin none of its groups.

**Cause.** A change of members waits for every payload that a silent voter may have. The owner forgot that this voter had already said that it lacks it.

**Fixed:** when a follower dies. Payloads that were found lost while all voters answered stay so.

**Still open:** when the owner dies, as its successor never heard the three agree. `declare-lost` ends the wait. The cure is to record the loss in the group's log, which has not been tried yet.

**Tests.** `LostPayloadScenarioTest.aDeadFollowerThatWasKnownToLackItIsReplaced`. `aDeadOwnerThatWasKnownToLackItIsReplaced` is expected to fail.
