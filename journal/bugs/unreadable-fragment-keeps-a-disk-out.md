# Beside an unreadable fragment, a restored disk never rejoins

Status: fixed

**Found by** the operator's tester, a model. It came with [the repair beside a dead voter](death-before-damage-stalls-repair.md), and is in no release.

**How it showed.** One fragment was rotten on all three nodes. All restarted, one on an older copy of its folder. 90 s later that node was still idle, and every group had two copies.

**Cause.** The log's mark no longer said that every voter had lacked the payload. So an owner wanted the node's own word, which an untrusted node never gives.

**Fix.** There are two marks (`LossMark`). `MarkOutOfReach` is for when a member has not been heard, and `MarkLost` follows once all have, the learners too. That one speaks for an untrusted node.
It has the entry and the bit of 0.8.0's mark, which also needed every voter's word.

**Rejected.** Emptying the disk in any case. It serves nothing while it is untrusted, but its read error may pass, or its newer folder be put back.

**Cost.** A new kind of entry, and another bit of a position, in disk format 7. As in 0.8.0, a disk that was never heard to lack the payload waits until a copy reads right or the event is gone.

**It caused another bug.** The mark outlived what it proved, so [a disk with an intact copy could be emptied](untrusted-disk-is-emptied-unread.md).

**Tests.** `LostPayloadScenarioTest.aRestoredDiskThatWasKnownToLackItRejoinsUnderANewOwner`. The tester's case passes on real processes.
