# An archiver with the manual's heap runs out of memory while its disk stalls

Status: fixed

**Found by** the connectors' tester, a model. It came with the fix that lets other streams go on beside a slow one.

**How it showed.** With a heap of 768M, a backlog of fragments of 1.06 MB in 12 streams, and a disk that stalled for 25 s, the archiver exited. Nothing was lost.

**Cause.** Slow streams could hold a quarter of the whole heap, on top of two files. But the collector takes two regions for such a fragment, and the heap's rule had already given that room to the two files.

**Fix.** They get a quarter of what the two files' share leaves.

**Cost.** With the least heap, files beside two slow ones are smaller.

**Test.** `ArchiverHeapTest`.
