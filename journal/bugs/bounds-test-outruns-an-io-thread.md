# A test of the bounds fails if a call overtakes the reply before it

Status: fixed

**Found by** CI, which failed once on a commit that had passed it.

**How it showed.** `BoundsOnIoThreadsTest.aClientIsNotReadWhileItsRepliesPileUp` saw the slow client's second call read. With six copies on four cores, it failed 17 of 991 runs.

**Cause.** The test sent that call once the deciding loop had queued a large reply. But the reply piles up only once the I/O thread has taken it, and that thread polls its sockets first. The product was right: an I/O thread reads a turn ahead, within bounds of its own.

**Fix.** The test waits for the reply's first four bytes, and then demands the same as before.

`whenMemoryRunsOutTheLargestHolderGoes` waits likewise. It still failed 4 of 122 runs, as the second client could read its reply, and so end the shortage, before the first one's thread had acted on it. So it now reads that reply after the close.
