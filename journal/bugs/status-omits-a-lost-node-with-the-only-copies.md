# The status omits a declared-lost node that has the only copies

Status: fixed

A tester, a model, showed it on real processes. A node missed a salvage, was declared lost, and returned with the only copies of 300 fragments. Only its own log said so, and an operator could have wiped it.

The status asked no retired node why it was silent. Once any group has left its first generation, it now asks those too, drained ones included. A declared-lost node answers that it keeps its disk, and the status advises a dump.

In such a cluster, a retired machine that drops packets holds each status up for 300 ms.

`SetAsideScenarioTest.theStatusNamesItThoughItWasDeclaredLost` shows it.
