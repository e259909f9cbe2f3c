# In a container, the folder beneath an absent bind mount passes for it if both have one path

Status: fixed

**Found by** a tester of 0.17.0, a model.

**How it showed.** A host bound `/big/data` onto `/data`, with the volume at `/big`, and a container got `-v /data:/kept`. The container saw the folder `/data` of the volume. Without the host's bind mount it saw the folder `/data` of the host's root. The archiver took that, and deleted 300 of 300 events, whose files then lay beneath the mount point.

**Cause.** A bound folder was known [only by its path in its file system](../decisions/absent-volumes.md#what-is-mounted-there). Nothing in `mountinfo` names a disk across reboots, and a container sees none of the host's other mounts.

**Getting the files back.** Bind the host's root to another folder, and move them from there.

**Fix.** [A marker](../decisions/absent-volumes.md#a-marker-in-place-of-the-path) replaces the rule about paths, and covers network file systems too.

[Every archive has a marker](../decisions/absent-volumes.md#every-folder-has-a-marker) since 0.18.0, in place of that fix.

**Tests.** `VolumesTest.nothingElseThatIsMountedThereDoes` and `MarkingTest.aMountPointThatIsBoundOntoItselfIsNoVolume`.
