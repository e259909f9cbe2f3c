# `evbuf server` counted a disk once for each mount

Status: fixed

**Found by** the tester of outside programs, a model.

**How it showed.** Two bind mounts of one 400M file system gave two nodes of 360M, and one never started.

**Cause.** Java's `FileStore`s differ by mount point.

**Fix.** Drives are compared by device number. On btrfs they are compared by the mounted device and on ZFS by the pool; neither was tried.

**Tests.** `ServerIT.twoMountsOfOneDiskShareItsRoom`, where user namespaces are allowed.
