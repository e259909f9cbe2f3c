# 15. An even split of the network raises the busy signal on both sides

Status: fixed

**Found by** an audit of the known limits, and shown on real processes by the record tester, a model.

**How it showed.** Four nodes were split two and two. A client that reached all had every put saved, but the signal said `STOPPED`.

**Cause.** Each side misses the other's groups, and no node can tell a split from deaths. A client believed any one node that reached half of the nodes. So three against two had the same fault.

**Fix.** With `STOPPED`, a node names the groups that it knows to be served. The client asks other nodes too, and lowers the signal if together they serve enough (`ServedGroups`).
A node that reaches just half is no longer believed at once.

**Cost.** With exactly half of the nodes dead, the signal rises half a second later. A side that has most nodes is still believed at first, so an uneven split pauses the trigger for 2 to 3 s.
What that side counts in the run's summary is [a bug of its own](summary-counts-a-harmless-split.md).

**Tests.** `StoppedGroupsScenarioTest.aSplitDoesNotKeepItUpWhileEveryGroupServes`. In `StoppedGroupsTest`, half of the nodes no longer counts as enough.
