# A bind mount hides that the archive's volume is absent

Status: fixed

**Found by** a tester of 0.16.0, a model.

**How it showed.** An archiver got its folder as a bind mount, as systemd and containers make them, while the volume was not mounted. It deleted 300 of 300 events as archived, and their files lay beneath the mount point.

**Cause.** It asked only whether something was mounted at that path.

**Fix.** It goes by [which folder of which file system is mounted there](../decisions/absent-volumes.md#what-is-mounted-there). So do the mover, a replay and a dump. [A marker](folder-of-the-same-path-passes.md) has since replaced the folder's name.

[Every archive has a marker](../decisions/absent-volumes.md#every-folder-has-a-marker) since 0.18.0, in place of that fix.

**Tests.** `VolumesTest.nothingElseThatIsMountedThereDoes` and `MarkingTest.aMountPointThatIsBoundOntoItselfIsNoVolume`.
