# An archiver writes beneath an unmounted volume that nothing on its machine lists

Status: limit

Harm: loss

Meanwhile: list the volume in `/etc/fstab`. Hidden files show again when the volume is unmounted.

**Found by** the journal's auditor, a model.

**When.** No fstab has the volume, and no list of the user does: it was never written to, or the lists have been deleted. [Lists that can be seen not to last](container-forgets-its-volumes.md) are refused. A container also can't tell an absent volume if the folder that it is given has the same path in both file systems, as when the host binds a volume's `/data` onto `/data`, or if it lies on NFS, which names no folder. Give it a whole local file system, or a folder of another name.

**Why no fix exists.** Take one machine on which `/data` is a plain empty folder, and another on which someone will later mount a volume there. Every call gives the same answer on both, and the archiver must write on the first. [The options](../absent-volumes.md) are recorded.
