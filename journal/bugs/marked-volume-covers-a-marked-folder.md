# A marked folder passes for the archive after a volume that was already marked has covered it

Status: open

Harm: loss

Meanwhile: After mounting such a volume, run `evbuf mark-volume` on it again as root. Hidden files show again when the volume is unmounted.

**Found by** the fixer of volumes, a model, by reasoning.

**When.** Two folders were each marked at one path, on purpose, and the one beneath was marked last or on another machine. For example, an operator marks `/data/kept` with `--on /` while the disk of `/data` is being repaired. The disk returns, and is absent again at a later start. A false `--confirm` does the same.

**What was built.** Marking a volume as root takes the marker from any folder beneath it, and other users must confirm that there is none. A running process refuses a marker older than one that it has seen, so an archiver stops when the repaired disk returns. Neither helps if the volume returns between two starts, and nobody marks it.

**Why it stays.** A mount changes nothing in the folder that it covers, and only root can reach that. So at the later start the folder is just as it was while it was the right one. Only a memory outside both folders can tell, and [lists on the machine failed three times](../decisions/absent-volumes.md). The cluster could keep one for archivers, though not for movers and dumps.

**Test.** `MarkingTest.aStopgapDoesNotPassOnceItsVolumeHasBeenBack` is expected to fail.
