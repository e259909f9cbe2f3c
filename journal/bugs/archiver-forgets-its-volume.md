# An archiver without a home forgets its volume

Status: fixed

**Found by** the tester of suspected losses, a model.

**How it showed.** A system user's archiver restarted while its volume was unmounted. The buffer deleted 500 events, and the folder held 200.

**Cause.** The list of used volumes lay only in the home, and a failure to write it was only a warning.

**Fix.** A second list lies in `/var/tmp`. An archiver, a mover or a dump refuses a volume that neither a list nor fstab has.

**Cost.** A container that can write to neither place needs `XDG_STATE_HOME`.

[Every archive has a marker](../decisions/absent-volumes.md#every-folder-has-a-marker) since 0.18.0, in place of that fix.

**Test.** `VolumesTest.aStartNeedsNoListToMissAVolume`.
