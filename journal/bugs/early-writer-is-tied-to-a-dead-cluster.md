# A C++ or Python program that started during a forming anew got `WRONG_CLUSTER`

Status: fixed

**Found by** the tester of the clients' fixes, a model. It was new in 0.14.0.

**Cause.** A library asks its gateway for the cluster's name as it connects. While no node ran, it got the former cluster's, though it never reached that. Any other command that was refused with `NO_MAJORITY` tied a connection likewise.

**Fix.** `EV.CLUSTER` without a name answers only once a node has, and a refusal with `NO_MAJORITY` ties no connection. A library that names its cluster is answered as before.

The first attempt passed its test and failed the tester's script: an emptied node said that the gateway's map was current. It now refuses that question, and so no longer endorses a former cluster either.

The greeting at first also waited until most nodes had answered. A tester, a model, showed that a new library then got no busy signal from a cluster that had lost most. One node is now enough, as for a Java client.

**Cost.** A program's first connection takes one more round trip to a node. While no node runs, its calls get `NO_MAJORITY`, also `busy`.

**Test.** The gateway's `NewClusterTest.aLibraryThatConnectedWhileNoNodeRanGetsTheNewCluster`.
