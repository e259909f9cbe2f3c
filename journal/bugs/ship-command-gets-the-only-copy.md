# A `--move-only --ship` command that removes its file and then fails can lose it

Status: fixed

**Found by** the connectors' tester, a model, in two ways.

**How it showed.** The command compressed or moved its file before the upload. In one case the mover was interrupted meanwhile. In the other the spool was full and the storage down. The next mover exited with 0 and shipped a `complete` manifest, though the storage had 100 of 200 events. In the second case the rest existed nowhere.

**Cause.** The command got the only name of the only copy. [An earlier fix](missing-path-passes-for-moved.md) put a removed file back from an open descriptor, which takes a living mover and room.

**Fix.** That rule is gone. The command gets a synced copy, and the file itself stays until the command has succeeded. If the spool has no room for two copies, it goes to the temporary folder, since only shipping can empty the spool. The last resort is a hard link.

**What failed.** At first a full spool gave a hard link. The tester of this fix, a model, then saw it never empty, as `gzip` refuses a file that has two names. With no link at all, a machine with one full disk never shipped again. A symbolic link was not tried: `mv` would store the link.

**Cost.** `--move-only --ship` writes and reads back each file once more.

**Tests.** `MovingFilesTest.aMoverThatIsKilledDuringSuchACommandLosesNothing`, and the two after it.
