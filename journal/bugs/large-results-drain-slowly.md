# A full buffer with large results drains slowly

Status: open

Harm: stall

Meanwhile: obey the busy signal.

**Found by** an independent tester, a model.

**How it showed.** Three nodes of 128M were full of 3,040 events of 24 KB. Each passed three stages with results of 16 KiB, and was kept. With one worker a stage, they drained at about 2.5 events a second for the 80 s that were watched.

**Likely cause.** A group's reserve for a stage holds one such result. The other verdicts get `FULL` until that event has moved on.

**Tried.** A full group now gives results [a part of the room above its last reserve](../room-for-results.md). On three nodes of 128M, 1,810 events of 40 KB then passed three such stages in 37 s.
The test still fails. Its buffer is full of another run, so the drain frees no room, and only a few results are under way at a time.

**Test.** `LargeResultsScenarioTest`, which is expected to fail. Before that change, in simulated time, 100 events took 18.3 s in a full buffer, and 0.65 s in one with room.
