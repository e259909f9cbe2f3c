# A C++ or Python program that started during a forming anew got `WRONG_CLUSTER`

Status: fixed

**Found by** the tester of the clients' fixes, a model. It was new in 0.14.0.

**Cause.** A library asks its gateway for the cluster's name as it connects. While no node ran, it got the former cluster's, though it never reached that. Any other command that was refused with `NO_MAJORITY` tied a connection likewise.

**Fix.** `EV.CLUSTER` without a name answers only once a node has, and a refusal with `NO_MAJORITY` ties no connection. A library that names its cluster is answered as before.

The first attempt passed its test and failed the tester's script: an emptied node said that the gateway's map was current. It now refuses that question, and so no longer endorses a former cluster either.

**Cost.** A program's first connection takes one more round trip to a node. While no node runs, its calls get `NO_MAJORITY`, also `busy`.

**Test.** The gateway's `NewClusterTest.aLibraryThatConnectedWhileNoNodeRanGetsTheNewCluster`.
