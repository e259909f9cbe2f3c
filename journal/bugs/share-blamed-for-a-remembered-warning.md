# The simulator blames a share for what the load before has left

Status: fixed

**Found by** the simulator, with seed 51002110 on `de189f29`: "runs with shares filled the buffer", at a fill of 8%. It is a fault of the check.

**Cause.** The load before had grown fast enough to fill these small nodes in a second. For 3 s after such a warning, `FillWarning` takes any growth to be as steep, since a trigger resumes at its earlier rate.
So the signal fell as the buffer emptied, and rose again on three small puts, before the run with a share had opened. The check had waited only until it first saw the signal down.

**A first fix was too narrow.** It waited until the signal had been down for those 3 s. Then seed 52001081 failed on `0c8bd61a`, at a fill of 90%.
Deleted events in their retry window took 79% of an index of 159 KB before two shares of 7% opened. The signal was right, as a share reserves nothing. Seed 52005272 was alike.
In seed 52001520 they took 95% of 64 KB, and so rightly kept the signal up for over 5 s.

**Fix.** The check waits 20 s, after which those events give way, and demands that the signal is down. It demands that after 5 s too, unless the buffer showed 85% or more, where the signal must stay up. What it demands of the shares is the same.

**Tests.** The two cases of `FillWarningTest` already show that memory, and its end.
