# A copy is read back from memory, and not from its disk

Status: fixed

**Found by** the tester of power cuts, a model.

**How it showed.** The destination's device lost one write. The mover removed the only intact copy, and `dump --release` released its replicas.

**Cause.** Both read the page cache that they had just filled. The archiver read nothing back at all.

**Fix.** Every file of an archive is a `Draft`, which takes a CRC of the bytes as they are written, syncs, and reads them with direct I/O. Comparing a cached read with a direct one would be simpler, but both come from the disk once the pages are evicted.

**Cost.** Each file is read once from its disk before its events are deleted. That has not been timed.

**Test.** `DraftTest`.
