# One fragment with no intact copy blocks every rolling restart

Status: fixed

**Found by** the operator's tester, a model.

**How it showed.** After a salvage from a survivor with one rotten fragment, the copies were rebuilt, and the group served without the survivor. But `cluster wait` failed for good,
and the status showed a repair that never ended. [The fix of drains](drain-leaves-unreadable-copies.md) then had both name the fragment, and the wait still failed.

**Cause.** A replica that lacks a payload is repairing, and so was no copy, even if the owner had found that all voters lack it. The status made up for that by subtracting such groups, which hid one that really was short of a copy.

**Fix.** The owner counts a voter that lacks only what all lack, as it already did for handovers. The status and the metrics take that count as it is. `cluster wait` ends, and names the events, since a restart keeps damaged copies.
It still fails while a node that keeps one is being drained.

At first the bytes that a repair has to go still included the unreadable ones, so the nodes were shown as repairing for good. They no longer do.

**Cost.** None found.

**Tests.** `NodeCommandsTest.nodesMayBeRestartedInTurnBesideAnUnreadableFragment` and `LostPayloadScenarioTest.itIsNotCountedAmongTheBytesToRepair` failed before.
