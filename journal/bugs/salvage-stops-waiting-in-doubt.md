# Salvage stops waiting for a fetch, and ends in doubt

Status: fixed

**Found by** a developer, a model, who saw it once: exit 4, with "may or may not have been salvaged: the node is fetching".

**Cause.** The client resends the order until its deadline. If a send is under way just then, the call ends in `UNKNOWN`. The command went on only after `NO_MAJORITY`.

**Fix.** It goes on whenever the node's last word was that it is fetching. If the next order is then refused, the group is still reported as in doubt, since the unanswered send may have salvaged it.

**Since then,** [a salvage discards nothing](../decisions/salvage.md), which took the place of that fix.

**Tests.** `NodeCommandsTest.salvageKeepsTheDoubtOfAnUnansweredOrder`.
