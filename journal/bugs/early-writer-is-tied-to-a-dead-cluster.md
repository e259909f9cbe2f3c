# A C++ or Python program that starts during a forming anew gets `WRONG_CLUSTER`

Status: open

Harm: stall

Meanwhile: Start programs after `cluster init`.

**Found by** the tester of the clients' fixes, a model. It is new in 0.14.0.

**Cause.** A library asks its gateway for the cluster's name as it connects. While no node runs, it gets the former cluster's, though it never reached that.

**Test.** The gateway's `NewClusterTest.aLibraryThatConnectedWhileNoNodeRanGetsTheNewCluster`.
