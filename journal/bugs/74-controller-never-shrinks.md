# 74. A cluster that once had seven zones can't be drained below five nodes

Status: fixed

**Found by** the testers of the operator's tools and of replication, both models. The drain was accepted, and failed each time with "1 replica can't move".

**Cause.** The controller grew to five members and never shrank. With one replica, the same held for its three.

**Fix.** If it has more members than the cluster has zones with a node that is neither dead nor draining, it drops one that is draining or shares a zone. It keeps at least as many as a group has.

**Cost.** None.

**Test.** `PlannerTest.theControllerShrinksWithItsCluster`.
