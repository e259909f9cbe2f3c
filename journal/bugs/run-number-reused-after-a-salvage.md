# After a partial salvage, a forgotten run's number can be opened anew

Status: fixed

**Found** while [forgotten runs](../decisions/forgotten-runs.md) were tried on real processes.

**How it showed.** The controller is salvaged with `--group`, while every node that knows of a run is down. The run's number is opened anew. Groups that were not salvaged then return with the first run's events.
No read or ledger has those. Workers are offered them, but can't finish them through a gateway, which sends a verdict to the new run's group.

The status names the run and the nodes, and advises `evbuf dump`. On six nodes the dumps had 400 of 400 fragments.

**Cause.** The controller took a number for free if no running node knew of it.

**Fix.** Once it has lost history, it opens no new run until every group's owner has compared its runs with the map. The refusal names a group, and says to start its nodes or salvage it.
The map already marked each group at such a loss, so nothing new is stored, and a group that stops later holds nothing up.
Any replica's word would be more available, but on three nodes the survivor has a replica of every group, and may know nothing.

**The cost.** After a partial salvage, open runs go on, but new ones wait. Two tests demanded otherwise, and now salvage the stopped groups first:
`salvagedControllerKeepsItsRunsAndOpensNewOnes` and `aRunThatLacksSomeGroupsWaitsForAllOwnersAndKeepsItsNumber`.

**Test.** `ForgottenRunScenarioTest.aNumberThatOnlyStoppedGroupsKnowIsNotUsedAnew`, and `SalvageScenarioTest.aStoppedGroupsSurvivorCannotVouchThatARunNumberIsFree`.
