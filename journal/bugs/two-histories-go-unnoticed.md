# After a machine was restored with its memory, some second histories overwrote the first unnoticed

Status: fixed

**Found by** a fixer, a model, as the rest of [another bug](snapshot-overwrites-the-intact-holder.md). The tester of the core's fixes, a model, showed it on real processes.

**How it showed.** One node restarted between the snapshot and the puts, so both histories used the same term. With the holder back, 16 of 24 saved fragments read as absent, and nothing reported it.
The simulator showed the same after nine elections, and with a machine that resumes as the owner. That owner could also crash on the holder's acknowledgement.

**Cause.** Logs were compared by indexes and terms, which a restored machine uses again, and they remembered only eight changes of term.

**Fix.** [Digests and roll calls](../decisions/telling-histories-apart.md) replace the list of terms, and the comparison before following a new owner. Two owners of one term now give way to each other, where that stopped the node.

**Cost.** An entry takes 9 more bytes and one more checksum of its command, and an acknowledgement 8 more bytes. A group writes a small entry when a member comes or goes, and keeps up to 4 KB for each of four absent nodes.

**Tests.** `TwoHistoriesScenarioTest`, of whose eleven cases nine failed, and `MachineSnapshotScenarioTest.soItDoesAfterManyElections`.

[Puts that the holder can't vouch for](last-put-before-a-restore.md) are a bug of their own.
