# An archiver whose folder can't be synced fills its disk with repeats

Status: fixed

**Found by** the libraries' fixer, a model, from a tester's lead.

**How it showed.** With the fsync of one stream's folder failing for 25 s, its 50 events had 400 rows. Each failure also paused the other streams for 2 s. Nothing was lost.

**Cause.** The file had been renamed into place before that fsync, and stayed there while its events went back to the buffer.
Reading the code showed a second fault: if the fsync for a newly made `--out` failed, the next try found the folder and never synced its parent, so a power cut could have taken it whole.

**Fix.** What couldn't be synced is removed, be it the file or the new folders. A failure below `--out` counts as that stream's alone.

**Cost.** Such a file is there for a moment. Whoever copies it then has a repeat.

**Tests.** In `ArchiveFolderTest`: `aFileWhoseFolderCannotBeSyncedIsRemoved` and `aNewFolderThatCouldNotBeSyncedIsNotTakenForDurableNextTime`.
