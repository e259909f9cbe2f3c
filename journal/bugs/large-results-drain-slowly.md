# A full buffer with large results drains slowly

Status: open

Harm: stall

Meanwhile: obey the busy signal.

**Found by** an independent tester, a model.

**How it showed.** Three nodes of 128M were full of 3,040 events of 24 KB. Each passed three stages with results of 16 KiB, and was kept. With one worker a stage, they drained at about 2.5 events a second for the 80 s that were watched.

**Likely cause.** A group's reserve for a stage holds one such result. The other verdicts get `FULL` until that event has moved on.

**Tried.** A full group now gives results [a part of the room above its last reserve](../room-for-results.md). On three nodes of 128M, 1,810 events of 40 KB then passed three such stages in 37 s.
The test still fails. Its buffer is full of another run, so the drain frees no room, and only a few results are under way at a time.

Giving every event its turn, and [setting aside only those that find no room](head-start-yields-without-room-for-results.md), left it at 9 s.

**What is left.** No more results can be under way than there is room for, and each stays until the next stage has answered. So a full buffer can't match one with room, but by a rough estimate that explains under half of the 9 s.
The rest may be the back-off of refused verdicts. An owner could hold them, and take each as soon as a result ends. That was not tried.

**Test.** `LargeResultsScenarioTest`, which is expected to fail. At first, in simulated time, 100 events took 18.3 s in a full buffer, and 0.65 s in one with room.
