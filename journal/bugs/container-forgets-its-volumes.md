# An archiver in a container forgets its volumes at a restart, and writes beneath one that isn't mounted

Status: fixed

**Found by** the checker of the limits' proofs, a model, by reading.

**How it showed.** A container has no fstab, and loses its home and `/var/tmp` at a restart. It then starts without its volume. The files go to the container's own layer, and the buffer deletes their events.

**Cause.** Any list of used volumes that could be written counted as lasting. That was also wrong for a list in memory, and for one on the very volume that it names, which is where the manual's advice led a user with one volume.

**Fix.** A list counts for a volume only if it would be found without that volume, after a reboot and in a new container. An archiver already refused a volume that it could list nowhere, so the first start now says what to do. `/var/tmp` now always gets a list, also beside `XDG_STATE_HOME`.

**What failed.** At first any list on a second volume counted. The tester of this fix, a model, left both volumes unmounted, and lost 100 events on a plain machine. So such a list counts only if fstab has its volume. The tester then lost them again with both volumes away, as the absent list read as empty. A start now refuses that, unless it has another list that lasts.

**Not taken.** Refusing to write to an overlay at all would stop every trial in a container. A list that the cluster keeps needs a new order that workers may give.

**Cost.** A container that archives to a volume needs a line in its fstab, and so does a machine without a disk.

[Every archive has a marker](../decisions/absent-volumes.md#every-folder-has-a-marker) since 0.18.0, in place of that fix.

**Test.** `VolumesTest.aStartNeedsNoListToMissAVolume`.
