# A volume that goes and returns during one file hides that file

Status: fixed

**Found by** a tester of 0.17.0, a model.

**How it showed.** An archiver's calls of `mkdir` and `fsync` were each slowed by 0.3 s, with `strace`. Its volume was unmounted just as it began a file, and mounted again while it synced the folders. The event was deleted as archived, and its file lay beneath the mount point. Without the slowing, 50 s of unmounts at random moments lost none of 128 events.

**Cause.** The archiver looked for the volume before a file and after it, and found it both times.

**Fix.** It also looks between the writing and the rename. A draft that lies beneath is then either refused, or hidden from the rename. To pass, a volume would have to go and return twice within one file, each time between the right two calls.

A last look for the file itself was rejected: a mover may rightly have taken it, and its events would be written again.

**Test.** `VolumesTest.aVolumeThatIsBackByAFilesEndFailsItToo`.
