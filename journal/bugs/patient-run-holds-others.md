# One run's long `--full-after` held for later runs too

Status: fixed

**Found by** a tester of the fixes, a model. The fix of [bug 47](47-completing-fragments-refused.md) caused it, and no release had it.

**How it showed.** Run 1 had `--full-after 1h`, and a readout that abandoned events held up. Run 2, with 30 s, clogged the buffer. Nothing was claimed or given up.

**Cause.** Run 2 waited for a readout that was held up in any earlier run, and that readout waited for run 1's hour.

**Fix.** A run waits only for readouts that are held up in it (`LateReadouts.starved`).

**Cost.** Its events are given up although [a readout may be on its way from another run](late-readout-in-another-run.md), as in 0.8.0.

**Test.** `SkewedReadoutsScenarioTest.aPatientRunDoesNotMakeAnotherWait`.
