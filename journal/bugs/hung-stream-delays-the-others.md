# When one stream's volume hangs, an archiver's other streams wait for about 30 s

Status: open

Harm: stall

Meanwhile: give a stream on an unreliable volume its own archiver, with `--stream`.

**Found by** the archive's fixer, a model, by reading the code.

**Cause.** An archiver writes one file at a time, which bounds its memory. A file counts as hung only after two leases, and the time that a slow disk would take for it.

**What was done.** The wait used to last as long as the hang. Now the archiver tries its folder's own disk, and if that works it leaves the one stream out and goes on. It can do so while the hung files fit into a quarter of its heap. To end the first wait too, each volume needs a writer and a share of the heap.

**Tests.** In `BatchWriterTest`, `noStreamWaitsUntilAnothersFileCountsAsHung` is expected to fail, and `aStreamWhoseVolumeHangsIsLeftOutWhileOthersGoOn` passes.
