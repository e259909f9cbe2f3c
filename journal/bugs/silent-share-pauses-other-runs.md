# A silent readout paused every trigger, though its run had a share or was closed

Status: fixed

**Found by** the core tester, a model. It came with [the fix for stalls](stalls-outrun-the-signal.md), and was never released.

**How it showed.** A run with `--max-fill 25%` put 8 MB/s into nodes of 128M, and its farm kept up. Its gateway froze. Another run's trigger was then told `FULL` for 20 s, on an empty buffer.

**Cause.** A node counted all that a silent readout would have put at its usual pace. But the run's own signal pauses its trigger at the share, and a closed run takes no puts.

**Fix.** Toward the node's fill, a run's late readouts count only as much as its share has left. A closed run's count nothing.
A run that has no event on a node had no gauge there, so its own signal might not have risen. It now keeps one for as long as its readouts' pace is known.

**Cost.** None was measured.

**Tests.** `SilentReadoutScenarioTest.itPausesOnlyItsOwnRunIfThatHasAShare` and `andNoRunOnceItsOwnIsClosed`.
