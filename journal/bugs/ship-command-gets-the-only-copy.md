# A `--move-only --ship` command that removes its file and then fails can lose it

Status: fixed

**Found by** the connectors' tester, a model, in two ways.

**How it showed.** The command compressed or moved its file before the upload. In one case the mover was interrupted meanwhile. In the other the spool was full and the storage down. The next mover exited with 0 and shipped a `complete` manifest, though the storage had 100 of 200 events. In the second case the rest existed nowhere.

**Cause.** The command got the only name of the only copy. [An earlier fix](missing-path-passes-for-moved.md) put a removed file back from an open descriptor, which takes a living mover and room.

**Fix.** That rule is gone. The command gets a synced copy, and the file itself stays until the command has succeeded. A spool with no room for the copy gives a hard link, since only shipping can empty it.

**Not taken.** A hard link always: `gzip` and `xz` refuse a file that has two names. A symbolic link: `mv` would store the link.

**Cost.** `--move-only --ship` writes and reads back each file once more, and leaves an empty `.partial` folder beside it.

**Tests.** `MovingFilesTest.aMoverThatIsKilledDuringSuchACommandLosesNothing` and `aSpoolThatTakesNoCopyKeepsItsFileUntilAnUploadSucceeds`.
