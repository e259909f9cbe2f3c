# 75. Lost nodes split the busy signal's gossip

Status: fixed

**Found by** the replication tester, a model.

**How it showed.** Six of twelve nodes were lost one by one, and repaired. Every put was saved, but the signal said `STOPPED` for good.

**Cause.** A node tells those that are 1, 2, 3, 9... places from it in the map, and lost nodes kept their places. No survivor had one from the other half among those.

**Fix.** Nodes that are lost, or drained and gone, have no place.

**A second fix.** A dead node kept its place until it was declared lost, so the same happened without the declarations. Nodes now also tell their neighbours among those that hold replicas, which a dead node no longer does once it is repaired. While all nodes hold some, those are the same.

**Tests.** `GossipScenarioTest`.
