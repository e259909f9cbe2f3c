# A sync counts only if a restart would find the file

**Problem.** Nodes [went on saving into deleted files](bugs/saved-into-a-deleted-file.md). A move to another file system, a restored backup and a detached volume are the same to them.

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

**What that missed.** One of the three nodes outlived `dd`, probably since it was writing votes just then. So [a busy node reads back older blocks](bugs/busy-node-misses-an-overwrite.md) on the timer.
