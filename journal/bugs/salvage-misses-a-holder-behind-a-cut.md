# Salvage drops what a node holds that its heir can't hear

Status: open

**Found by** the salvage fixer, a model, from reading [its own fix](salvage-drops-what-a-running-node-holds.md). The simulator shows it.

**How it shows.** A group has lost its majority, and two survivors are cut off from each other, though the operator reaches both. Salvage drops the payloads that only the other one has. The command lists them as `LACKING` before it asks.

**Cause.** The heir takes a node that is silent for 2 s for stopped. Only the command's survey knows better.

**Not done.** No longer wait helps, since the heir can't tell a cut from a death. The order would have to name the holders that the survey found, which changes `Admin.salvage` and its request. That was not tried, for lack of time.

**Test.** `SalvageSearchScenarioTest.salvageWaitsForAHolderThatOnlyTheOperatorReaches`, expected to fail.
