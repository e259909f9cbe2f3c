# A busy node misses an overwrite of its file in place

Status: open

**Found by** the author of [the check](../file-in-place.md), and shown again by a tester, both models.

**How it shows.** `dd if=/dev/zero conv=notrunc` over a single busy node's whole file: it answered `SAVED` for the remaining 7 s. Other nodes' copies make up for one such node, as for a disk that rots.

**Cause.** The inode and the size stay. The superblocks are read back only after a pause, and each round writes two of them anew.

**Considered, and not built.** Reading them on a timer finds the node's own writes. Reading one before each round puts a read on every put's path. Reading back a sample of other blocks needs a threshold between rot, which is mended, and an overwrite. It would still answer `SAVED` for data that the overwrite reaches later.

**Test.** `AnchoredFileTest.soIsAnOverwriteInPlaceBetweenTwoRounds`, which is expected to fail.
