# Salvage undoes keeps and deletes that a full survivor knows of

Status: fixed

**Found by** the repair tester, a model. For voters it came with [the fix for a full heir](salvage-into-a-full-heir.md).

At first it was fixed only where that survivor's reserves could fit what it lacked.

**How it showed.** Of five equal nodes, one was down while the buffer filled, and stays a few megabytes short. Another is down for a few seconds, in which filters keep or delete 210 events. Three disks die.
Salvage gives a group to the second node, says nothing of the first one's newer log, and exits 0. In two trials 70 and 30 of the finished events went to a filter again. No fragment was lost, but the keeps' streams and results were.
In a buffer that is half full, none came again.

**Cause.** `Losses` passed over a node that refused new events and lacked any payload, if another log had all its puts. It didn't ask whether the reserves would hold what was lacking.

**First fix.** The newest log is always ordered first, and the other only after `FULL`. The list that the operator confirms names both. A fetch that fails uses up the reserves, so groups with a second choice go last, one at a time, the smallest fetch first.
On real processes 30 of 210 finished events came again before, and none after. With a node that was truly too small, the second choice took over, no fragment was lost and the buffer drained.

**Rejected.** The newest log as the only choice: after a refusal the operator isn't told which node can be stopped without losing fragments. Reporting each node's room: that changes the protocol, and is only a forecast.

**Cost.** A group that doesn't fit waits about 10 s for the refusal, and the groups after it wait too. Nodes are unchanged.

**What that left.** If the reserves do run out, the older log carries on and the later verdicts are undone. Keeping them needs [the same new exchange](salvage-cannot-join-two-survivors.md) as keeping later puts.
Another group's fetch may have taken those reserves, even one that was then refused.

**Fix.** [A salvage discards nothing](../decisions/salvage.md). The newest log always carries on, however full its node is.

**Test.** `FullHeirScenarioTest.anHeirKeepsTheVerdictsThatOnlyItKnows`, and `LossesTest.aFullNodeKeepsItsNewerLogHoweverMuchItLacks`.
