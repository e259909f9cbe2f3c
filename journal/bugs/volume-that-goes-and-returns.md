# A volume that goes and returns during one file hides that file

Status: fixed

**Found by** a tester of 0.17.0, a model.

**How it showed.** An archiver's calls of `mkdir` and `fsync` were each slowed by 0.3 s, with `strace`. Its volume was unmounted just as it began a file, and mounted again while it synced the folders. The event was deleted as archived, and its file lay beneath the mount point. Without the slowing, 50 s of unmounts at random moments lost none of 128 events.

**Cause.** The archiver looked for the volume before a file and after it, and found it both times.

**A first fix** added a look between the writing and the rename. A volume that went and returned twice, each time between the right two calls, still passed. No number of looks ends that.

**Fix.** The archiver keeps an empty file open beside the draft, from before the first write until after the last look. The kernel says which mount that file is on, and gives that id to no other mount meanwhile. So if the last look finds the same id, the volume was never unmounted. We took that for a proof that the path led to it throughout, [which it isn't](moved-mount-keeps-its-id.md).

A last look for the file itself was rejected: a mover may rightly have taken it, and its events would be written again. The draft doesn't serve as the open file, as some file servers won't rename one.

**Cost.** One more file is made and removed for each, and a pass over the process's descriptors. A kernel that names no mount leaves the three looks, and so does [a file server's own volume](file-server-swaps-its-folder.md).

[Open folders](covered-volume-misses-a-sync.md) have since replaced the pin.

**Tests.** `VolumesTest.aVolumeThatGoesWhileADraftIsWrittenFailsIt` and `soDoesOneThatIsThereForEveryLookAndForNoWrite`.
