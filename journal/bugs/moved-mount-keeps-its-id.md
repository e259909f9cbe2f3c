# A volume that was moved or covered during one file hid that file

Status: fixed

**Found by** a tester of [the pin](volume-that-goes-and-returns.md), a model.

**How it showed.** An archiver was slowed with `strace`. Twice during one file, its volume was moved away with `mount --move` and back, or covered by another mount. The event was deleted as archived, and its file lay in the other folder. 161 moves at random moments lost nothing.

**Cause.** A mount keeps its id while it is moved or covered. The pin shows that the mount existed all the while, and not that the path led to it.

**Fix.** The archiver also asks the kernel which mount the open draft is on, and that must be the pin's. No rename leaves a mount, so the finished file is on it too. [The folders' syncs](covered-volume-misses-a-sync.md) still go by path.

**Cost.** A second pass over the process's descriptors for each file. It was not measured.

[Open folders](covered-volume-misses-a-sync.md) have since replaced the pin.

**Test.** `VolumesTest.soDoesOneThatIsThereForEveryLookAndForNoWrite`.
