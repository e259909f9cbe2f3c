# A node with a slow uplink keeps its groups while another member is dead or cut off

Status: open

Harm: stall

Meanwhile: Bring the other member back, or mend the uplink.

**Found by** the uplink tester, a model, [beside another bug](slow-owner-resigns-in-vain.md).

**How it shows.** Of three nodes one is dead, and another's uplink carries a fifth of its load. Hardly any put to that node's groups is saved, though the third node could own them all. On real processes a group finished nothing for 40 s.

**Cause.** The owner can't resign, since its log is the longest and no successor wins without its vote. It hands over only to a member that keeps up, and behind that uplink none does.

**The attempt.** The owner handed over to any fit member that answers, and each failed try doubled the time for which the group stayed closed, up to 24 s. The handovers began, and four in a row still failed.
The follower never got the whole log. That was not traced: the likeliest cause is that a stalled data link is dialled again, and its entries are sent anew. The change was not kept.

**Left to try.** An owner that votes for a shorter log, once it has dropped the entries that it knows no other member has.

**Test.** `SlowUplinkScenarioTest.theLoadIsSavedBesideADeadFollower`.
