# A sync counts only if a restart would find the file

**Problem.** Nodes [went on saving into deleted files](../bugs/saved-into-a-deleted-file.md). A move to another file system, a restored backup and a detached volume are the same to them.

| Option | Verdict |
|---|---|
| A timer alone, or inotify | Acknowledgements go out before the news arrives. inotify also misses a mount over the folder |
| The descriptor's count of links | Misses a move, an unmount and a file with a second link |
| **`stat` of the configured path after each sync,** comparing device, inode and size | Chosen: 1.4 µs, beside 310 µs for a write and its sync |
| The file's times, for a copy over it | The node's own writes hide the copy's, and a `touch` would stop the node |
| Reading a superblock back at each sync | A read of the disk on every put's path |
| **Reading it back only if the last check is 50 ms old** | Chosen: 0.4 ms for the first sync after a pause, and nothing under load, where the size gives a copy away |

The figures are medians on a busy virtual machine with 32 cores. Only the chosen options were built. An idle node checks once a second, so that it stops counting as a copy.

**A wrong first plan** was to exit, as after a failed sync. If one command has removed every node's folder, the exits destroy the last copies of all that was saved, which 0.9.1 would at least have let the farm drain.
So a node whose file has no name left closes its ports, keeps the file open, and logs a command that copies it out of `/proc`. It doesn't copy by itself: the deletion may be meant, and the path may lead to another disk by now.

**On three real nodes,** after `rm -r`, `umount -l`, `cp` over the file and `dd conv=notrunc`, none of 100 further puts was saved. After `rm -r`, the logged commands and a restart, all 1,000 earlier fragments read right.

**What that missed.** One of the three nodes outlived `dd`, probably since it was writing votes just then. So [a busy node reads back older blocks](../bugs/busy-node-misses-an-overwrite.md) on the timer.

## The checks, as of 0.12.0

A node locks the data file itself, and `inspect` and `dump` take a shared lock. A process must open it only through `DataFolder`, since closing any other descriptor drops the lock.

**A sync counts only if a restart would find the file** (`AnchoredFile`). After each, and once a second, the folder's path must lead to the same inode at its full size, which takes about 2 µs to check.
Once a second, and after a pause of 50 ms, a superblock and an old block are read back too (`WitnessBlocks`), which finds a copy over the file. A node that fails either check stops.
If the path only leads elsewhere or nowhere, the sync first waits 5 s for it to come back, as when a link is made anew.
If its file has no name left, the process keeps it open until it is ended, so that it can be copied out of `/proc`.
