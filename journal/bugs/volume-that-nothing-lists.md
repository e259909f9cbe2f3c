# An archiver writes beneath an unmounted volume that nothing on its machine lists

Status: limit

Harm: loss

Meanwhile: list the volume in `/etc/fstab`. Hidden files show again when the volume is unmounted.

**Found by** the journal's auditor, a model.

**When.** No fstab has the volume, and no list of the user does: it was never written to, or the lists have been deleted. [Lists that can be seen not to last](container-forgets-its-volumes.md) are refused. The folder beneath also passes if someone has [marked](../decisions/absent-volumes.md#a-marker-in-place-of-the-path) it, by mistake or before there was a volume.

**Why no fix exists.** Take one machine on which `/data` is a plain empty folder, and another on which someone will later mount a volume there. Every call gives the same answer on both, and the archiver must write on the first. [The options](../decisions/absent-volumes.md) are recorded.
