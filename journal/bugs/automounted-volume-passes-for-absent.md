# A volume that is mounted on demand passed for absent

Status: fixed

**Found by** the tester of the archive's fixes, a model, by reading. No release had it, and it was not tried with a real automounter.

**Cause.** The table of mounts was read before the first look at the folder, which is what mounts such a volume. A mover or replay used one reading for its whole walk.

**Fix.** It is read after each look.

[Every archive has a marker](../decisions/absent-volumes.md#every-folder-has-a-marker) since 0.18.0, in place of that fix.

**Test.** None: the look for the marker is what mounts such a volume.
