# A marked volume inside an archive was not missed unless it had a run's or stream's name

Status: fixed

Harm: loss

**Found by** the archive's tester, a model, with real mounts.

**How it showed.** A stream's folder linked to a disk at `kept/disk2`, or a mover's target had an archive of its own at `tape/a`. The volume was marked, and absent at its first use. All 300 events went beneath its mount point.

**Cause.** Marking registered only runs' and streams' folders, and the check passed any other folder without a marker.

**Fix.** Marking registers every volume below a marked folder. Writers also refuse any folder on their way that has no archive's files and that evbuf didn't make, which covers a volume that was marked before the folder above it.

**Cost.** An empty folder that an operator has made in a mover's target must be removed or marked. Marking a volume below a marked folder takes the right to write that one's register.

**Tests.** `VolumesTest.aLinkedVolumeInsideTheArchiveIsMissedBeforeItsFirstUse` and `soIsAnArchiveFurtherDown`.
