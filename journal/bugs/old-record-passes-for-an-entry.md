# One lost write erases saved events from healthy nodes

Status: fixed

**Found by** the power tester, a model.

**How it showed.** An owner's disk dropped a write in a reused segment while a follower was down. The follower then caught up from that disk. It lacked saved events, crashed on "a claim of no event", or would not start.

**Cause.** Batches start on blocks, so the segment's former record often lay just where the entry should be. The sender, the receiver and compaction each asked only whether the record was intact.

**Fix.** A pointer holds the CRC of what it points to, as those to a checkpoint's chunks always did. An entry's covers its group, index, term, command and values.
The receiver compares group and index with the message, and the terms with a hash that the sender takes from its Raft log.

We then went through every other reader. [A checkpoint's pointers to entries](checkpoint-points-to-the-wrong-entry.md) got the CRC too, and so did the pieces of a peer's state.
A superblock that names another node than both others counts as damaged. It would have given the node that other identity.

**Why the simulator missed it.** Its damage always broke a checksum. It now loses and misplaces writes while a peer is away, and grows long tails of unapplied entries. With those faults the old code failed 4 of 150 seeds.

**Cost.** Four bytes for each append and each piece of a state.

**Tests.** `WrongRecordScenarioTest`, `EntryReceiverTest`, `RecoveredStateTest.onlyAnEntrysOwnBytesAreCopiedForward` and `RecoveryTest.anotherNodesSuperblockCountsAsDamagedHoweverNewItIs`.
