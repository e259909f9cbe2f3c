# Rot in the last batch and both its superblocks makes a disk look a round older

Status: limit

**Found by** a developer, a model, as what [an earlier fix](21-two-cases-of-recovery.md) left.

**How it shows.** The node starts as if from a slightly older copy of its file. Its marker or its peers notice, as with any [rolled-back disk](../../server/rollback.md).

**Why no fix exists.** That disk has the same bytes as one whose two older superblocks have rotted, and which lacks nothing. No number of copies removes that case; each adds one block that must rot.
