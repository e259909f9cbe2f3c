# A fragment with no intact copy blocks its group's repair

Status: fixed

**Found by** the core tester, a model.

**How it showed.** One fragment was rotten on all three disks, and all three had found that. Then a node died, and that group alone was never repaired. A node that was rolled back could rejoin none of its groups.

**Cause.** A change of members waits for every payload that a silent voter may have. The owner forgot that this voter had already said that it lacks it.

**First fix, in 0.7.0.** The owner remembered a digest of the payloads that all voters had lacked. That was lost with the owner, with a restart, and when one of those events was deleted.

**Fix.** The owner puts their keys in the log (`Command.MarkLost`). Each replica marks those that it lacks, in its index, so the mark is in checkpoints and in a state that is sent. It ends when the replica gets the payload after all.
A change of members doesn't wait for a silent voter if all that the owner lacks is marked, unless that voter has since told it that it lacks nothing.

**Cost.** A new kind of entry, and one bit of a position, in disk format 6.

**Limit.** A replica that restarts within seconds of finding the damage has neither that nor the mark in a checkpoint. If it then becomes the owner beside a dead voter, it waits until that one is declared lost. [The mark now outlasts that restart](restart-drops-the-last-copy.md).

**Tests.** `LostPayloadScenarioTest`: `aDeadFollowerThatWasKnownToLackItIsReplaced`, `aDeadOwnerThatWasKnownToLackItIsReplaced`, `aRestartOfAllDoesNotForgetWhoLackedIt` and `aSecondLostPayloadThatIsDeletedMeanwhileChangesNothing`.
