# A misplaced block at a segment's end stops a node at every start

Status: fixed

**Found by** the simulator, as seed 724868 at `413a240f`. It was not shown on real nodes.

**How it showed.** After misplaced writes and a kill, a start ended in an `IndexOutOfBoundsException`, as it read what its damaged disk held.

**Cause.** The first block of a long batch lay in the last block of a segment. Its header was intact, so the reader took its length on trust, and checked values beyond the segment.

**Fix.** A batch that doesn't fit its segment is damaged, like one with a bad record.

**Test.** `RecoveryTest.soDoesABatchThatRunsPastItsSegment`.
