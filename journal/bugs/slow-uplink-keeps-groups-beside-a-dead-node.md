# A node with a slow uplink kept its groups while another member was dead or cut off

Status: fixed

**Found by** the uplink tester, a model, [beside another bug](slow-owner-resigns-in-vain.md).

**How it showed.** Of three nodes one is dead, and another's uplink carries a fifth of its load. Hardly any put to that node's groups was saved, though the third node could own them all. On real processes a group finished nothing for 40 s.

**Cause.** The owner couldn't resign, since its log is the longest and no successor wins without its vote. It hands over only to a member that keeps up, and behind that uplink none does.

**What failed.** The owner handed over to any fit member that answers, and each failed try doubled the time for which the group stayed closed, up to 24 s. Four in a row still failed. A handover must first send the whole backlog over that uplink.

**Fix.** An owner that resigns votes as if its log ended at its commit index, until that log changes (`Election.concedeTail`). So it now resigns for a slow uplink also where it is needed for the majority.

That is safe. Only an owner commits entries of its term, and this one has stopped. It concedes nothing before its term's first entry has committed, so all earlier terms' commits lie below its own.
A later owner commits with its help only by appending to its log, which ends the concession. Nothing is cut from the disk, and a restart forgets the concession.

**Cost.** The puts behind that uplink are sent again, as after any resignation.

**Tests.** `SlowUplinkScenarioTest.theLoadIsSavedBesideADeadFollower` and `anOwnerResignsOnlyOnceIfTheOthersAreNoMajority`. `RaftGroupTest.aLeaderThatResignsVotesForAnyLogWithAllThatItCommitted`, and the two after it.
