# Damage to a checkpoint's manifest hid all of a disk's events

Status: fixed

**Found by** a fixer, a model, while making [dumps read past damage](dump-stops-at-damage.md).

**How it showed.** The manifest is a few blocks that list the index's chunks. If one was damaged, a dump had no event.
A started node [couldn't see either](untrusted-disk-is-emptied-unread.md) whether it had what its groups had lost, and rejoined empty on their word. Both lost saved data only if another disk had failed too.

**Cause.** The disk held one copy of the manifest, and a disk that could list nothing was taken to hold nothing.

**Fix.** Each checkpoint writes a second copy into the log, which is in another segment. A start or a dump reads that for any piece that is damaged. A start's own checkpoint comes before the log is open, so its copies only lie in separate blocks.
If both are unreadable, every group is asked, and the disk is kept if any has gone on without something.

A segment of its own for the copies would have changed the reserves of full disks. The segment of copied payloads would have been reopened for each checkpoint of an idle node.

**Cost.** A checkpoint writes at least one more block. It is part of the log, so if it is unreadable the node distrusts its disk, as for any other block there. That a disk without both copies can need an operator is [an open bug](old-fork-keeps-a-rotten-disk-out.md).

**Tests.** `RescueScenarioTest.aDamagedManifestCostsNoEvent`, and `RestartScenarioTest.aWitnessThatIsDamagedBeforeItHasComparedKeepsItsHistory`, which has its read errors back.
