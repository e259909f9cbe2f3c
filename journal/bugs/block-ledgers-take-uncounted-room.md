# The ledgers of blocks take uncounted room, until a node stops

Status: fixed

**Found by** the simulator, with seed 50002206 on `560fc52b`. Seeds 50008529 and 50010113 ended in the same way, and pass now.

**How it showed.** A node that was 7% full stopped with "the last reserve of space ran out". Its checkpoint wrote 545 KB, where room had been kept for 230 KB.

**Cause.** `BlockTallies.footprint` had no caller. So a group's tallies were in every checkpoint, but not in the room that is kept for one, nor in the index's limit.
Final blocks take up to 256 KiB in each group. Blocks that nobody closes take about 100 bytes each, without bound. In this seed [no close got through](operator-cannot-meet-its-deadline.md) for 100 s.

**Fix.** They count in full on disk. On the heap only what exceeds those 256 KiB counts: no delete frees the rest, so it could keep a small index full for good.
A run's retirement now also forgets the oldest tallies. Only a close did, which comes too early for a run that still holds events, and a full group might have had no room for another run.

**Tests.** `BlockTalliesTest.theRoomThatIsKeptForACheckpointHoldsTheTallies` found 430,386 bytes beside a bound of 8,880. `talliesThatCannotBeForgottenFillTheIndexUntilTheirRunRetires` covers the heap.
