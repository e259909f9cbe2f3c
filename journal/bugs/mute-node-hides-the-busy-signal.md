# A node that is cut off outbound says "not busy" while the buffer is full

Status: fixed

**Found by** a tester of the fixes, a model. It came with the fix of [66](66-deaf-or-hung-node-counts.md).

**How it showed.** A trigger that followed that node saw a fill of 0, and got 1,730 `FULL` in 20 s.

**Cause.** The node's own links had stalled, so it counted every peer as sick and dropped their warnings. It still heard them, and so answered for the cluster.

**Fix.** A node answers only while it hears a peer whose word it takes.

**Tests.** `SickNodeScenarioTest.aNodeThatCannotSendToItsPeersDoesNotSpeakForThem`.
