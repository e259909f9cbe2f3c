# Two cut-off clients made a healthy node of an idle cluster give up its groups

Status: fixed

**Found by** a reading of [the fix for one client](one-client-unseats-healthy-nodes.md), by a model, and then shown in the simulator.

**How it showed.** Ten readouts had prepared and were idle. Two more couldn't reach one node. It lent all its groups, and the other nodes bore its load until as many clients had called it, or for ten minutes.

**Cause.** `ReachabilityMonitor` weighed complaints against the clients that had lately called, and readouts that had put within 30 s. An idle client can't be told from one whose link was cut silently.

**Fix.** Before it decides, the node asks every linked client for a ping (`Reply.RollCall`). That replaces the guess about readouts that pause.

**Cost.** A node that most clients really can't reach hands over 0.4 s later.

**Test.** `UnreachableOwnerScenarioTest.twoClientsOfManyMoveNothingOnAnIdleCluster`.
