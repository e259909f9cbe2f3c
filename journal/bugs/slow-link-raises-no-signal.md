# A readout's slow link never raised the busy signal

Status: fixed

**Found by** a tester who followed a review's leads, a model, on real processes.

**How it showed.** An obedient trigger gave a link of 3 MB/s half as much again. The signal never rose, and 2,406 of 11,241 puts got `FULL`.

**Cause.** The signal went by a mean of the waits that was weighted by bytes, and faded in every tick without a put. Below about 2 MB/s for a node the fading won.

**Fix.** [The signal is up while late puts keep coming](../decisions/brakes-let-go.md), however few. The gap that ends it grows by the time that the last one spent on its link. All puts were then saved, the slowest in 1.7 s.

**Cost.** One readout that keeps being late pauses all triggers, as the cluster has one signal.

**Test.** `OverloadDetectorTest.oneSlowLinkRaisesItHoweverSeldomItsPutsArriveAmongQuickOnes`.
