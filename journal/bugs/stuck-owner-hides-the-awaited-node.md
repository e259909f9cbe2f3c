# An owner that could commit nothing hid the node that its group awaited

Status: fixed

**Found by** the simulator, with seed 91370001, after a change to span ledgers had shifted its timing.

**How it showed.** Two of a group's five voters were half dead. A third had rebooted, and waited for one of those. The group stood still,
but the status named no node to declare lost, so the simulated operator never did.

**Cause.** `AwaitedNodes` passed over every group that had an owner. This one's owner had committed an entry before the faults, and was still in office.

**Fix.** A group is passed over only if its owner has a majority of voters that are up and await nobody. An owner steps down only when it hears from no majority, and the rebooted voter probably still answered it. That is from reading; the seed was not traced.

**Test.** `AwaitedNodesTest`. The seed passes too. It was not tried on a real cluster.
