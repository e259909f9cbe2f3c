# A new client that reaches the heir too has its puts saved by a former majority

Status: fixed

The tester of the core, a model, found it in [the new fence](../decisions/salvage-fence.md). Two of three nodes missed a salvage, and started while cut off from the heir. Of 14 new gateways with all three as seeds, 11 took the old map, and about 430 of 1,680 saved fragments were in no read.

A client took its first map once most seeds agreed on the cluster, and ignored the rest. And a node refused a call of a later lineage, but went on serving other clients.

- A client now waits up to 250 ms for its last seeds, and takes a later lineage from one that answers after that. The cost is that wait, once, beside a silent seed.
- It then calls the seeds that gave the former map.
- Such a call proves a salvage, so the node serves nobody until it has the new map or is shut out.

At first such a node only refused calls, and a tester, a model, showed that the signal, the status and the log all stayed calm. It now logs the cause and leaves its groups, which so count as stopped.

A client that has heard no current node is [a limit](cut-off-majority-serves-after-a-salvage.md).

`ReturnScenarioTest.aNewClientThatReachesBothSidesTakesTheNewMapAndStopsTheFormerMajority` shows it.
