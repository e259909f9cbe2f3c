# `cluster wait SERVER` waited for a node that was declared lost

Status: fixed

**Found by** the tester of the operator's fixes, a model. No release had it.

**Cause.** It waits for each node that the server's others announce, and they go on announcing one whose drive is dead.

**Fix.** It leaves out those that were declared lost.

**Test.** `ServerIT.theWaitForANewServerLastsUntilAllItsNodesHaveJoined`.
