# A passing read error destroys saved fragments whose bytes are intact

Status: fixed

**Found by** the core tester, a model.

**How it showed.** Reads of the data file gave EIO for half a minute, as when a path to the storage drops out, and then worked. With one replica, or with three that all saw the error, every
fragment that the scrub had read meanwhile was `DAMAGED` from then on, also after a restart.

**Cause.** `FileDisk` turns a failed read into wrong bytes. `Payloads.damaged` then forgot where the copy lay, and freed its space, before another copy was known to exist.

**First fix, in 0.7.0:** an error of the whole disk. A block counts as bad only if it fails twelve times twice in a row, each time just after another block was read. If no block can be read,
a running node's reads wait, and it [gives up its groups](stalled-reads-keep-groups.md). That left errors in a part of the file, and reads that give wrong bytes once.

**Fix.** A copy that fails a read counts as lacking, but keeps its place until a good copy replaces it or its event goes (`DamagedCopies`). The place is in checkpoints, and survives a peer's state and a salvage.
`Rereader` reads such copies again, past the cache, and copies forward those that read right.

**What didn't work.** The plan was for compaction to move such bytes unread. But what it would move is the failed read's result. So their segment is pinned, and `Space` no longer counts its garbage as room.
Waiting longer in `FileDisk` only moves the limit, and delays the fetch from a peer by as much.

**Two bugs of the fix,** found by a tester of it, a model. Damage in every segment of a full node kept it full for good: pinned garbage was no room, and without room nothing was replaced. Such a node now
replaces one segment's damaged copies at a time (`Unpinning`). And each new read of a sector that is slow to fail counted as a stall of the disk, so those reads are no longer timed.

**Cost.** Disk format 6. A fragment that stays unreadable [holds its whole segment](unreadable-event-never-leaves.md), of 4 or 13 MB, until its event is deleted.

**Limits.** A replica that was moved away took its unreadable copies with it, [until 0.9.0](drain-leaves-unreadable-copies.md). A start that can't read its log or checkpoint calls the disk untrusted. It keeps the data until a majority holds it all, and a later start can use it.

**Tests.** `PassingReadErrorScenarioTest`, and `NodeTest.aBlockThatFailsOnlyForAWhileIsNotDamaged` on a real file. `SpaceScenarioTest.aFullNodeWithDamageEverywhereGetsItsRoomBack` and `ReaderTest` for those two bugs. For the whole disk: `FileDiskTest.whileNoBlockCanBeReadAReadWaitsAndCallsNoneDamaged`,
`aDiskThatReadsNothingStopsAStartAndIsNotCalledDamaged` and `aFlappingPathCondemnsNoBlock`.
