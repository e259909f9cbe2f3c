# A data file that had grown past 4G opened only beside its `capacity` note

Status: fixed

**Found by** a tester of the operator's tools, a model.

**How it showed.** Such a node's folder was deleted while it ran. After the logged recovery command, the node, `inspect` and `dump` all refused the file, and none of 1,000 events came back.

**Cause.** The size of a segment was worked out from the size that the file was made with, which only the note recorded. The command recovers only `data`.

**Fix.** `FileShape` takes it from the superblock, which has always had it. A node now accepts any `--capacity` up to its file's size, so its old settings start it without the note too.

**Not chosen.** A second command for the note would have left every other copy of `data` alone unreadable.

**Tests.** `DataFolderCommandsTest.aFileThatHasGrownPastFourGigabytesNeedsNoOtherFile`.
