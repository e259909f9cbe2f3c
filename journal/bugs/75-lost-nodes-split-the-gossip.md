# 75. Lost nodes split the busy signal's gossip

Status: fixed

**Found by** the replication tester, a model.

**How it showed.** Six of twelve nodes were lost one by one, and repaired. Every put was saved, but the signal said `STOPPED` for good.

**Cause.** A node tells those that are 1, 2, 3, 9... places from it in the map, and lost nodes kept their places. No survivor had one from the other half among those.

**Fix.** Nodes that are lost, or drained and gone, have no place.

**What is left.** A dead node keeps its place until it is declared lost.

**Tests.** `GossipScenarioTest`.
