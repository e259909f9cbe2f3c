# An archiver in a container of 1G runs out of heap on a backlog

Status: fixed

**Found by** the site's tester, a model.

**How it showed.** With default settings it exited, though the limit was above the 768M of heap that the manual asked for.

**Cause.** Java took a quarter of the memory for its heap, and the archiver filled files of 128M whatever its heap was.

**Fix.** The file size follows the heap, and the launcher gives an archiver half the memory. These trials had a backlog of 4,000 events. No real container was tried.

| `-XX:MaxRAM` | Trials with an exit, before | After |
|---|--:|--:|
| 1g | 1 of 3 | 0 of 3 |
| 512m | 2 of 2, with nothing archived | 0 of 3 |

**Test.** `ArchiveOptionsTest`.
