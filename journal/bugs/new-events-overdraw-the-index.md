# New events borrow a full index without end

Status: fixed

**Found by** the disk fixer, a model, in the simulator. It came with the fix of [47](47-completing-fragments-refused.md), and is in no release.

**How it showed.** About one seed in 150 failed, each with a tiny index and nearly empty disks. After the faults a put got `FULL` for two minutes, or learners never got a state.

**Cause.** With no heap left, four events of a run may still begin in each group, if they come before a half-built one. Their loan counted as repaid once they were deleted,
but a deleted event stays in the heap for its retry window. So the next four began at once, and deleted events alone kept the node full: in one seed they took 114K of a limit of 112K.

**Fix.** No new event borrows while the heap's room has gone and deleted events exceed their budget (`Reserve.OVERDRAWN`). Those make room by themselves. Begun events are treated as before.

**Cost.** In that state a late readout waits until deleted events are forgotten, which by default is within 15 s. Its half-built events [are kept meanwhile](given-up-in-an-overdrawn-index.md).

**Tests.** `OverdrawnIndexScenarioTest`. It wasn't tried on a real cluster.
