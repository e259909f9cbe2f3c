# A checkpoint that points to the wrong entry stops the node, or goes unnoticed

Status: fixed

**Found by** `FuzzTest.aDamagedDiskNeverGivesWrongBytes`.

**How it shows.** A disk writes a block to the wrong place. The next start breaks an invariant, such as "a committed entry would be truncated", or goes on without one of its entries.

**Cause.** A checkpoint names its unapplied entries by their places. Any record there with a good checksum was replayed.

**Fix.** The record must be the group's next entry, or the disk counts as damaged. Without that, all five cases of `RecoveredStateTest.anIntactRecordInAnEntrysPlaceIsDamage` fail, two of them by noticing nothing.

**A sound disk always passes.** `Replica.save` takes the commit index and the places of all later entries in one step, so they follow it without a gap. The test's sound case has a replaced, a moved and a bare entry.

**That only narrowed it.** The power tester, a model, put a replaced entry of the same group, index and length in that place, on real processes. A saved event was gone, and one that never committed was served.
From format 11 on a place has its entry's CRC, at six more bytes. A node's first start rewrites an older checkpoint. The test is `aReplacedEntryInItsSuccessorsPlaceIsDamage`.
