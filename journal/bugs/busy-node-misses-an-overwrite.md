# A busy node misses an overwrite of its file in place

Status: fixed

**Found by** the author of [the check](../decisions/file-in-place.md), and shown again by a tester, both models.

**How it shows.** `dd if=/dev/zero conv=notrunc` over a single busy node's whole file: it answered `SAVED` for the remaining 7 s. Other nodes' copies make up for one such node, as for a disk that rots.

**Cause.** The inode and the size stay. The superblocks were read back only after a pause, and each round writes two of them anew.

**Fix.** `WitnessBlocks` remembers the superblocks and a sample of other blocks, as they were written. The one-second timer reads them back, busy or not.
A node stops if all superblocks have changed, or the sample's three oldest, which lie at least 256 KiB apart. An intact file costs two reads a second.

`dd` over the files of three busy nodes took 0.7 to 0.8 s. 0.9.1 answered `SAVED` for all 7 s of the trial. Now the last one came 1.1 s after `dd` began, and all three exited. Each is one run.

**Not taken.** The third superblock is no witness, since rounds rotate through all three. Reading one before each round puts a read on every put's path.

The second that is left is [a limit](overwrite-outruns-any-check.md).

**Tests.** `AnchoredFileTest.soIsAnOverwriteInPlaceBetweenTwoRounds`, and the two after it.
