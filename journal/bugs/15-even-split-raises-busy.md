# 15. An even split of the network raises the busy signal on both sides

Status: open

**Found by** an audit of the known limits, and shown on real processes by the record tester, a model.

**How it showed.** Four nodes were split two and two. A client that reached all had every put saved, but the signal said `STOPPED`.

**Cause.** Each half misses the other's groups, and is believed because it reaches half of the nodes.

**What is left.** No fix has been tried yet.

**Tests.** `StoppedGroupsScenarioTest.anEvenSplitDoesNotRaiseItWhileEveryGroupServes`, marked as expected to fail.
