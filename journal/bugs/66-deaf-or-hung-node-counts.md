# 66. A node that is deaf, or whose disk hangs, keeps an empty buffer full

Status: fixed

**Found by** the replication tester, a model.

**How it showed.** One node's port was firewalled, or its disk hung, while the buffer was full. After the farm had deleted everything, three quarters of the puts still got `FULL`. The node was never replaced.

**Cause.** A node counted for as long as it was heard. It never applied the deletes, so it went on saying that it was full, and its reports kept it alive for the controller.

**Fix.** A node is *sick* if a link to it has [stalled](65-dead-data-links.md), or its disk has been at one sync or read for 5 s (`PeerTable.sick`). Owners then leave it out of their groups' room and last resort,
and the gossip drops its warnings. The controller takes no reports from it, so it is replaced like a dead node. A follower that has taken no entry for 4 s is not counted as a copy.
A full node gets its packets and syncs its disk, so it still counts.

**Why not the log's position.** A full follower stands still as well, and a deaf one in a quiet group lacks nothing.

**Cost.** The status shows a sick node as down. Its peers' logs say why. A node that only the controller's owner can't reach is replaced, as one that can't reach that owner already was.

**Tests.** `SickNodeScenarioTest.aSickNodeDoesNotKeepAnEmptiedBufferFull` and `aSickNodeIsReplaced`.
