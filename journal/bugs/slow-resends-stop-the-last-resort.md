# A readout that tried every 20 s kept a full buffer from giving anything up

Status: fixed

**Found by** a tester of the fixes, a model. The fix of [bug 47](47-completing-fragments-refused.md) caused it, and no release had it.

**How it showed.** Abandoned events were in a late readout's way, and it sent its refused fragments again every 20 s. The buffer stayed full, with nothing to claim, for the 150 s that it was watched.

**Cause.** Abandoned events go once a readout has been held up for `--full-after`, and that time began again after a gap of 10 s. The oldest events go once none has been held up for `--full-after`. Gaps between the two met neither rule.

**Fix.** A readout counts as held up for as long as it holds the last resort off (`LateReadouts.lasts`). So one of the two rules comes true, whatever the gaps.

**Cost.** With a slow readout, room may come only after about twice `--full-after`.

**Test.** `SkewedReadoutsScenarioTest.roomIsMadeHoweverSeldomALateReadoutTries`.
