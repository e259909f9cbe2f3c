# An archiver whose folder is named through a missing one makes empty folders beneath an absent volume

Status: open

Harm: misleading

Meanwhile: name the folder without `..`, and remove the empty folders.

**Found by** a tester of 0.17.0, a model.

**How it shows.** With `--out missing/../link/kept`, where `link` leads to a volume that is not mounted, the archiver makes empty folders beneath the mount point, and then fails. It writes no file, and deletes no event.

**Cause.** Not traced.

**Test.** None yet.
