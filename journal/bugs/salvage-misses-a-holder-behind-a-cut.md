# Salvage drops what a node holds that its heir can't hear

Status: fixed

**Found by** the salvage fixer, a model, from reading [its own fix](salvage-drops-what-a-running-node-holds.md). The simulator showed it.

**How it showed.** A group has lost its majority, and two survivors are cut off from each other, though the operator reaches both. Salvage dropped the payloads that only the other one had.

**Cause.** The heir took a node that was silent for 2 s for stopped. Only the command's survey knew better.

**Fix.** The order names the nodes that the survey found with a replica. While the heir lacks anything, it refuses until each of them has answered for all of it, and names the one that it can't hear.
`Admin.salvage` makes a survey of its own unless it is given one. The command keeps its survey while it waits, so a holder that dies meanwhile gives a refusal, not a loss.
On real processes, the command refuses behind a cut, and all 1,001 fragments are left after the cut is mended.

**Rejected.** A longer wait: the heir can't tell a cut from a death. A check in the command alone: a cut can begin during the search.

**Wrong first try.** A whole `survey()` before the order made the call outlive its deadline, which the simulator caught. They now share one.

**Cost.** Client protocol 7. One more method in `Admin`. Without a survey at hand, silent nodes take a part of the call's deadline.

**Since then,** [a salvage discards nothing](../decisions/salvage.md), which took the place of that fix.

**Tests.** `SurvivorsScenarioTest.norDoesOneThatOnlyTheOperatorReaches` and `aHolderIsGivenUpByDeclaringItLost`.
