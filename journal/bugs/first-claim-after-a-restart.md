# After a restart of all nodes, an idle client's first claim gets `NO_MAJORITY` at once

Status: fixed

**Found by** a tester of the fixes, a model. 0.6.0 has it too.

**How it showed.** A claim without a wait ended after a few milliseconds with "no node can be asked for events", in a healthy cluster with 100 events ready.

**Cause.** The client pinged the nodes that it had marked down, and its survey neither asked nor awaited a node with a ping outstanding.

**Fix.** The survey waits for such a node, unless it is overdue.

**Tests.** `OneBadNodeTest.anIdleClientsFirstClaimAfterARestartOfAllNodesFindsTheirEvents`.
