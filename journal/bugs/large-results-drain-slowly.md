# A full buffer with large results drains slowly

Status: open

**Found by** an independent tester, a model.

**How it showed.** Three nodes of 128M were full of 3,040 events of 24 KB. Each passed three stages with results of 16 KiB, and was kept. With one worker a stage, they drained at about 2.5 events a second for the 80 s that were watched.

**Likely cause.** A group's reserve for a stage holds one such result. The other verdicts get `FULL` until that event has moved on.

**Meanwhile,** obey the busy signal, or give the run a share. With `--max-fill 20%`, the whole trial took 26 s.

**Test.** `LargeResultsScenarioTest`, which is expected to fail. In simulated time, 100 events take 18.3 s in a full buffer, and 0.65 s in one with room.
