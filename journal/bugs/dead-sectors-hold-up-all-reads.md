# Sixteen dead sectors that are slow to fail hold up all of a node's reads

Status: open

Harm: stall

Meanwhile: Drain the node and replace its disk.

**Found by** a developer, a model, as a limit of [an earlier fix](slow-dead-sector.md).

**How it shows.** While sixteen reads wait for dead sectors, the node starts no other read, for some seconds on a real disk. With more than one replica, its groups move to other owners meanwhile. It was shown only in a unit test.

**Cause.** `Reader` and `FileDisk` allow a fixed number of reads at once, and count those that are stuck.

**Test.** `ReaderTest.readsOfDeadSectorsLeaveRoomForAnother` is expected to fail.
