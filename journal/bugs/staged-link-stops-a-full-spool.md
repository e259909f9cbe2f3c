# On one full disk, a `--ship` command that moves its file aside and then fails stops that file

Status: open

Harm: stall

Meanwhile: Remove the name that the command left, or make room for one file. The mover exits with 1, and nothing is lost.

**Found by** the tester of the last fixes, a model.

**How it shows.** The spool and the temporary folder were full, so the command [got a hard link](ship-command-gets-the-only-copy.md). It moved that to another name on the same disk, and its upload failed. Each later pass then failed for lack of room.

**Cause.** A mover first copies a file that has a second name, since that name may be its place in the storage.

**Test.** None yet.
