# A large cluster's status outgrows a frame

Status: fixed

**Found by** the tester of limits, a model, by arithmetic. It was not shown on real nodes.

**Cause.** The controller sent all reports in one reply. On 500 nodes, some 50 to 150 runs in use take more than its 16 MiB.

**Fix.** The reports come in pages of 4 MiB, by node id.

**Test.** `AccountsTest.theStatusOfManyRunsOn500NodesComesInPagesThatFitAFrame`.
