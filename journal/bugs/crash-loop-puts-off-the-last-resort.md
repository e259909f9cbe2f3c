# A node in a crash loop puts off the last resort

Status: fixed

**Found by** the tester of the fixes for a full buffer, a model. It is new with [the fix for a skipped event's turn](restart-renews-a-skipped-events-turn.md) (04ac7e90), whose bug lost events. This one only stalls.

**How it showed.** Three nodes of 128M, and a run of 40 subdetectors of which two readouts are left. They fill the buffer with fragments of 30 KB and 8 KB. One node is killed and started every 14 s.
In 3 of 5 trials, one with default settings, nothing was given up for as long as that went on, 100 to 120 s. `SPACE` came 16 to 35 s after the last restart.
In six trials with other periods or sizes it came after 32 to 59 s. With no restart it took 31 s, and before that fix 30 to 32 s, in 3 of 3.

**Cause.** Each start gives the lowest event a new turn (`NextEvents`), and a readout that a turn keeps out holds off the last resort of the whole cluster (`Fronts.holdUps`). Nothing bounds the sum.
No event is abandoned, as the dead readouts have passed none. A fragment counts as large by its size times the run's subdetectors, so 8 KB is enough.

**Fix.** [A full buffer gives nothing up](../decisions/full-buffer.md). `--full-after` goes by an event's age in log time.

**Test.** `FullAfterScenarioTest.alsoWhileANodeIsInACrashLoop`.
