# In a container, the folder beneath an absent bind mount passes for it if both have one path

Status: open

Harm: loss

Meanwhile: Give a container the folder by its path on the volume, as in `-v /big/data:/kept`.

**Found by** a tester of 0.17.0, a model.

**How it shows.** A host binds `/big/data` onto `/data`, with the volume at `/big`, and a container gets `-v /data:/kept`. The container sees the folder `/data` of the volume. Without the host's bind mount it sees the folder `/data` of the host's root. The archiver takes that, and deletes the events whose files then lie beneath the mount point.

**Cause.** A bound folder is known [only by its path in its file system](../absent-volumes.md#what-is-mounted-there). Nothing in `mountinfo` names a disk across reboots, and a container sees none of the host's other mounts.

**Getting the files back.** Bind the host's root to another folder, and move them from there.

**What is left to try.** A marker file in the volume's folder, made once by an operator, could replace the rule about paths. The folder beneath has none. That would cover NFS too, and needs an upgrade step.

**Test.** `VolumesTest.aContainerGetsNoOtherDisksFolderOfTheSamePath`.
