# A full buffer with large results drains slowly

Status: open

Harm: stall

Meanwhile: obey the busy signal.

**Found by** an independent tester, a model.

**How it showed.** Three nodes of 128M were full of 3,040 events of 24 KB. Each passed three stages with results of 16 KiB, and was kept. With one worker a stage, they drained at about 2.5 events a second for the 80 s that were watched.

**Likely cause.** A group's reserve for a stage holds one such result. The other verdicts get `FULL` until that event has moved on.

**Tried.** A full group now gives results [a part of the room above its last reserve](../decisions/room-for-results.md). On three nodes of 128M, 1,810 events of 40 KB then passed three such stages in 37 s.
The test still fails. Its buffer is full of another run, so the drain frees no room, and only a few results are under way at a time.

Giving every event its turn, and [setting aside only those that find no room](head-start-yields-without-room-for-results.md), left it at 9 s.

The back-off of refused verdicts was suspected next, so that an owner should hold them. But with resends every 2 ms the drain took 8.95 s, against 8.55 s. So that would gain nothing.

**What is left.** By the rules, a backlog counts all later stages, and beside another run it may hold one such result. So one event at a time passes all three stages and the archiver, which fits the 85 ms that each takes.
Counting only the next stage would let three overlap, which is still far from the test's demand. More needs more room, kept back from every buffer.

**Test.** `LargeResultsScenarioTest`, which is expected to fail. At first, in simulated time, 100 events took 18.3 s in a full buffer, and 0.65 s in one with room.
