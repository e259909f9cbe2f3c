# Without direct I/O, an archive's file is read back from memory

Status: fixed

**Found by** the archive's fixer, a model, from the code.

**How it showed.** On a file system that refuses `O_DIRECT`, the read-back after the sync came from the page cache, so a write that the disk had silently lost went unnoticed. The archiver only warned.

**A wrong proof** called this a limit, since dropping the kernel's pages only reaches the next cache. The tester of the fixes, a model, pointed out that the same is true of `O_DIRECT`.

**Fix.** There the archiver first drops the file's pages, with `dd iflag=nocache`.

**Cost.** One process for each file on such a file system, which now needs GNU's `dd`.

**Test.** `DraftTest.withoutDirectIoTheReadBackStillMissesThePageCache`.
