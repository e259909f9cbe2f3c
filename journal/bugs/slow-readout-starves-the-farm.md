# One readout's slow link counted as every node's load, and starved the farm

Status: fixed

**Found by** the tester of flow control, a model, on real processes.

**How it showed.** A readout with a deadline of 60 s sent 300 MB over a link of 100 Mbit/s. For those 24 s another run's farm took 46 events a second in place of 1,584, and every trigger was paused. The status called all three nodes slow.

**Cause.** A put's time in its client and on its link counted as the node's load, as its queue in the save rate, and as its speed. The readout's backlog also took most of the window as credit, and its wait put off the end of every lease.

**Fix.** [A put's time is split](../decisions/brakes-let-go.md) into the node's part and the sender's. The second counts only while the node is saturated, and so does a backlog against others' credit. The farm then took 1,332 events a second, and the signal rose at a fifth of that readout's own deadline. Nodes report the sender's part for each readout, so the status names it in place of the nodes.

**Cost.** If all readouts share a slow link that the nodes' peers don't use, nothing is shed, and only the signal keeps events whole. A run's timeout no longer waits for a slow readout of an idle node.

**Tests.** `ReadoutsTest.aReadoutWhoseOwnLinkRaisesTheSignalIsNamedInPlaceOfTheNodes`, `AdmissionTest.aReadoutsSlowLinkAndOldBacklogHoldNoWorkerBack`, `IntakeTest.aBacklogThatWaitsForItsOwnLinkTakesNoCreditFromOthers` and `OverloadDetectorTest.aSlowLinkIsJudgedByItsOwnDeadline`.
