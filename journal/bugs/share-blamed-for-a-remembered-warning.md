# The simulator blames a share for a warning that a node remembers

Status: fixed

**Found by** the simulator, with seed 51002110 on `de189f29`: "runs with shares filled the buffer", at a fill of 8%. It is a fault of the check.

**Cause.** The load before had grown fast enough to fill these small nodes in a second. For 3 s after such a warning, `FillWarning` takes any growth to be as steep, since a trigger resumes at its earlier rate.
So the signal fell as the buffer emptied, and rose again on three small puts, before the run with a share had opened. The check had waited only until it first saw the signal down.

**Fix.** It waits until the signal has been down for those 3 s. It still demands that the signal falls within 5 s, and now also that it stays down. What it demands of the shares is the same.

**Tests.** The two cases of `FillWarningTest` already show that memory, and its end.
