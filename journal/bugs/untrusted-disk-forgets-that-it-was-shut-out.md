# A node with a damaged disk forgot that it was shut out

Status: fixed

**Found by** a fixer, a model, as the rest of [another bug](shut-out-node-forgets-it.md). Another showed it in the simulator.

**How it showed.** Two nodes missed a salvage of the controller, and returned while their disks failed reads. They were shut out. After a restart, with their disks well and no current node in reach, they took up their old groups.

**Cause.** The record was in a checkpoint, which a node that can't read its state can't write.

**Fix.** It is a flag in the three superblocks, which any node can write, and which is known when nothing else can be read.

**Cost.** Disk format 13. A dump or `inspect` still writes nothing.

**Test.** `ReturnScenarioTest.soDoNodesWhoseDisksWereUntrustedJustThen`.
