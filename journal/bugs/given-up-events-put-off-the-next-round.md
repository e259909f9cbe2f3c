# The events that the last resort gave up put off its next round

Status: fixed

**Found by** the tester of the fixes for a full buffer, a model. It is what remains, with no restart, of [deleted events that put off the last resort](deleted-events-put-off-the-last-resort.md).

**How it showed.** Three nodes of 128M, `--range-width 4`, and a run of 40 or 400 subdetectors of which two readouts are left. The late one has fragments of 500 or 250 KB.
`SPACE` comes after 30 s, and that readout takes up the room as a slow filter frees it. In 2 of 5 trials the buffer then stayed full with nothing to claim for 70 s, when the trial ended.
So it did in 1 of 4 before that fix, and in neither of two with a retry window of 15 s. Nothing is lost.

**Cause,** from the code and the simulator. The node never takes new events in between, so all that was given up counts as deleted since it filled (`CapacityMonitor.isOverdrawn`).
If that is more than what happens to be left of the reserves, it is blamed for them, although half-built events took them. The refused readout then counts as held up until those events are forgotten, 5 minutes by default.

**Fix.** [A full buffer gives nothing up](../decisions/full-buffer.md). `--full-after` has no rounds.

**Test.** `FullAfterScenarioTest.againAndAgainIfAReadoutTakesTheirRoom`.
