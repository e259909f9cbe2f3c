# Two cut-off clients make a healthy node of an idle cluster give up its groups

Status: open

Harm: stall

Meanwhile: Nothing is needed unless the other nodes lack the capacity. The groups return within ten minutes.

**Found by** a reading of [the fix for one client](one-client-unseats-healthy-nodes.md), by a model, and then shown in the simulator.

**How it shows.** Ten readouts have prepared and are idle. Two more can't reach one node. It lends all its groups, and the other nodes bear its load until as many clients have called it, or for ten minutes.
In the simulator the groups were back within a minute of data, and no call failed.

**Cause.** `ReachabilityMonitor` weighs complaints against the clients that have lately called. An idle client can't be told from one whose link was cut silently.

**Left to try.** The node could ask its idle clients for a sign of life before it decides. That is a new message, and was not tried.

**Test.** `UnreachableOwnerScenarioTest.twoClientsOfManyMoveNothingOnAnIdleCluster`.
