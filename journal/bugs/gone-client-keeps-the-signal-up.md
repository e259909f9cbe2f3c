# A client that had gone kept the busy signal up for good

Status: fixed

**Found by** the tester of flow control, a model, on real processes.

**How it showed.** A client with a deadline of 1 s put a few fragments and closed. The disks were then slow for 3 s. The signal never fell again, though no put took over 165 ms of its 5 s.

**Cause.** A busy node forgot no deadline, and stayed busy until puts took under a twentieth of the shortest. So ordinary commits kept up a signal that they could not have raised. Syncs of 150 ms would have done so with the default deadline.

**Fix.** [The signal has one threshold](../decisions/brakes-let-go.md). Another readout's deadline counts only on a saturated node, and goes with its link.

**Tests.** `OverloadDetectorTest.aHastyClientThatClosesIsForgottenAtOnce` and `theSignalLastsThroughTheQueueThatSheddingLeavesAndNotThroughAnOrdinaryOne`.
