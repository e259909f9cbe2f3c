# The only survivor of a salvage takes puts, but gives no busy signal

Status: fixed

**Found by** a model, in the [test of salvage](../measurements/salvage-test.md). 0.9.1 does the same.

**How it shows.** Two of three nodes are killed, and all groups are salvaged. Puts are `SAVED`, but `EV.BUSY` gets `NO_MAJORITY`: "it hears none of the other nodes".
So a trigger gets no signal, and `evbuf replay` fails. The status doesn't say so. It ends once the dead nodes are declared lost, or a new one joins.

**Cause.** `BusyGossip.informed` takes a node that hears nobody for one that is cut off, even if it is the only voter of every group.

**Fix.** A node that is by itself a quorum of every group speaks for the cluster. `AfterSalvageScenarioTest.alsoAlone` shows it.
