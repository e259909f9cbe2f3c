# Opening a segment for copies passes for fast growth

Status: fixed

**Found by** `HeldBackScenarioTest` and `BusyScenarioTest`, which failed once [bug 47's fix](47-completing-fragments-refused.md) had taken a segment from small disks.

**How it showed.** A buffer that grew by 1% a second raised the busy signal at 85 to 87%, as if it would be full in a second. The signal fell again by itself.

**Cause.** The fill steps up by 3% as such a disk opens a segment. The figure whose slope is watched left that step out for the log's segments, but not for those that take late copies and survivors.

**Wrong guess.** That the tests' set-up took a signal that had rightly risen early for a lasting one. A trace of the figures showed the step.

**Fix.** The room left in both open segments counts. This was seen only in the simulator.

**Tests.** `HeldBackScenarioTest.whileALateSubdetectorCatchesUp`, and two cases of `BusyScenarioTest`, all unchanged.
