# A replay or a mover passes over a volume whose mount point has gone too

Status: fixed

**Found by** the tester of the connectors, a model.

**How it showed.** A stream's volume was unmounted and its mount point removed, as ZFS does. A replay and `--move-only` exited with 0 without its 100 events.

**Cause.** `ArchiveListing` asked about volumes only for the folders that it met.

**Fix.** It also asks which expected mount points lie below each folder, and aren't there.

**Test.** `VolumesTest.oneStreamsVolumeFailsThatStreamAlone`.
