# An archiver writes beneath a volume that fstab names through a link

Status: fixed

**Found by** the tester of shipping, a model.

**How it showed.** With `/mnt` a link, an archiver that started before the mount deleted 100 events, whose files the mount then hid.

**Cause.** The text in fstab was compared with the folder's real path.

**Fix.** Paths in fstab are resolved too. That happens once, on another thread and with a wait of 5 s at most, as an unrelated dead mount may hang it.

[Every archive has a marker](../decisions/absent-volumes.md#every-folder-has-a-marker) since 0.18.0, in place of that fix.

**Test.** `MarkingTest.aMountPointMayBeNamedThroughALink`.
