# A repeat gets `SAVED` from its owner's memory, though every copy on the disks has rotted

Status: open

Harm: wrong answer

Meanwhile: If disks may have been damaged under running nodes, keep the fragments, and send them again after the nodes have restarted.

**Found by** the tester of the archive, a model, on real nodes.

**How it shows.** Every copy of a fragment rots on the disks while its owner still has it in memory. That is beyond what its first `SAVED` promised. A repeat then gets `SAVED` and mends nothing, so its readout drops the last good bytes. After a restart, 40 of 40 such fragments read as `DAMAGED`.

**Cause.** `RepeatChecker` reads only copies that have left memory. [One in memory counts as intact](../decisions/checksums.md#repeats), whatever has become of its block since it was written.

**Test.** `RepeatCheckerTest.aRepeatMendsTheDiskThoughTheCopyInMemoryIsIntact` is expected to fail.
