# Sixteen dead sectors that were slow to fail held up all of a node's reads

Status: fixed

**Found by** a developer, a model, as a limit of [an earlier fix](slow-dead-sector.md).

**How it showed.** While sixteen reads waited for dead sectors, the node started no other read. It was shown only in unit tests.

**Cause.** `Reader` and `FileDisk` allowed a fixed number of reads at once, and counted those that were stuck. And a single one stopped all reads once the ring of the cache had come round to its slot.

**Fix.** A read no longer counts once the disk has answered one that began 250 ms after it, so a disk that is only slow gets no more than before. The probe of the first block provides that answer. `FileDisk` adds a thread for each that is stuck, and the cache passes over their slots.

**Cost.** A thread and its blocks of the cache for each stuck read, and a look at the clock for each read.

**Tests.** `ReaderTest.readsOfDeadSectorsLeaveRoomForOthers` and `FileDiskTest.aGoodBlockIsReadWhileManyWaitForADeadOne`.
