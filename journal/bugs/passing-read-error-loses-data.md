# A passing read error destroys saved fragments whose bytes are intact

Status: open

**Found by** the core tester, a model.

**How it showed.** Reads of the data file gave EIO for half a minute, as when a path to the storage drops out, and then worked. With one replica, or with three that all saw the error, every
fragment that the scrub had read meanwhile was `DAMAGED` from then on, also after a restart.

**Cause.** `FileDisk` turned any failed read into wrong bytes. `Payloads.damaged` then forgets where the copy lies, and frees its space, before another copy is known to exist.

**Fixed:** an error of the whole disk. A block now counts as bad only if it fails twelve times twice in a row, each time just after another block was read. Eight single tries were too few: a tester of the fix, a model, lost fragments to a path that failed every second read. If no block can be read, a running node's reads wait, and it
[gives up its groups](stalled-reads-keep-groups.md); a start fails and says why. Stopping the running node was rejected, as three nodes on one store would all stop for a moment's error.

**Still open:** errors that pass but are confined to a part of the file, as when one member of a striped volume drops out, and reads that give wrong bytes once. They lose a fragment only if they hit every copy before one is fetched again.
The cure is to keep a damaged copy's place, in checkpoints too, until a good copy has replaced it. Compaction must then move such bytes unread. That has not been tried yet.

**Tests.** `FileDiskTest.whileNoBlockCanBeReadAReadWaitsAndCallsNoneDamaged` and `aDiskThatReadsNothingStopsAStartAndIsNotCalledDamaged`. `aFlappingPathCondemnsNoBlock`. `aBlockThatFailsOnlyForAWhileIsNotDamaged` is expected to fail.
