# A second start damages a running node's file once `lock` has been removed

Status: fixed

**Found by** the site tester, a model.

**How it showed.** A cleaner of old files removed the empty file `lock`. A second node on that folder then recovered the data and wrote a checkpoint, before it failed on the port.

**Cause.** The lock was on a file that nothing else needs. Two folders with links to one data file had the same gap, and so had a first start's draft, and `inspect` on a copy without `lock`.

**Fix.** Whatever opens the data file or its draft locks that very descriptor (`LockedChannel`). Closing any descriptor of a file drops a process's lock, so each process keeps a set of the inodes that it has open, and opens none twice.

Nodes up to 0.9.1 know only `lock`, so that is still taken. If it is missing, a command first looks in `/proc` for a process that has the data open for writing. That misses an old node in another container.
An old node that is started on a running one's folder without `lock` finds a format that it can't read. By its code, it then stops before it writes to the log.

**Tests.** `DataFolderTest`, from `soItIsWithoutItsLockFileAndUnderAnotherName` on.
