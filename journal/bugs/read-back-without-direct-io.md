# Without direct I/O, an archive's file is read back from memory

Status: limit

**Found by** the archive's fixer, a model, from the code.

**How it shows.** On a file system that refuses `O_DIRECT`, the read-back after the sync comes from the page cache. A write that the disk has silently lost then goes unnoticed. The archiver warns of this once.

**Why no fix exists.** Such a file system, as with tmpfs or many that use FUSE, gives a program no read that is sure to pass its caches. Dropping the kernel's pages would only reach the next cache. Refusing to archive there would stop the buffer for a fault that takes a lying disk. ext4, XFS and NFS all have direct I/O.
