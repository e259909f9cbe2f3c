# An archiver in a container of 1G runs out of heap on a backlog

Status: fixed

**Found by** the site's tester, a model.

**How it showed.** With default settings it exited, though the limit was above the 768M of heap that the manual asked for.

**Cause.** Java took a quarter of the memory for its heap, and the archiver filled files of 128M whatever its heap was.

**Fix.** The file size follows the heap, and the launcher gives an archiver half the memory. With `-XX:MaxRAM` of 1g and of 512m, a backlog of 4,000 events was archived without an exit. No real container was tried.

**Test.** `ArchiveOptionsTest`.
