# 37. A drained node that is down for 10 s returns undrained

Status: fixed

**Found by** the tester of the operator's tools, a model. Three drained nodes were rebooted, and took 72 replicas. Taking them away then lost 80 of 4,000 saved fragments.

**Cause.** The controller dropped the record of a node that was drained and silent, and the order with it.

**Fix.** The record stays, marked `away` until the node reports again. `drain --undo` works meanwhile. A drained node that gives up an untrusted disk passes the drain
to its new identity. At first that [needed the same controller](cut-in-a-rejoin-ends-a-drain.md). One that an operator starts on an empty folder doesn't, since that is how a capacity is changed.

Keeping the record unmarked would have been simpler. But stopped nodes would then have held places in the busy signal's gossip, counted as unreachable, and been dialled by every client.

**Cost.** A record in the map for each node that was ever drained, and disk format 5.

**Tests.** `PlannerTest.aDrainOutlastsItsNodesAbsence`, and the two after it.
