# An action by token that looks its run up is overtaken by one on the `Claim`

Status: fixed

**Found by** the simulator, with seed 10026001 on `6b5710cd`: a keep outlived its deadline.

**How it showed** on three real nodes, with no fault. A worker claims the first event of a new run, keeps it by token, and calls `Claim.delete` without waiting.
In 19 of 20 runs the event was deleted, and the keep got `STALE_TOKEN`. With the fix all 20 are kept.

**Cause,** from the trace and the code. `ClientCore.act` looked the run up before it entered `ActionOrder`. The keep waited there, and `Claim.delete`, called 430 ms later, entered first.
So the keep waited for the delete's later deadline. The group had no owner; with one, the delete would be applied first, as in [56](56-delete-overtakes-keep.md).

**Fix.** An action enters the order at its call, and `ActionBatcher` waits for the lookup after that. One whose lookup fails is refused in its turn, so that the next can't overtake the one before.

**Cost.** An action on the `Claim` waits for the lookup of an earlier one by token, at most until that one's deadline. Each action allocates two or three more futures, which was not measured.

**Tests.** `ActionOrderTest.aKeepByTokenIsNotOvertakenWhileItsRunIsLookedUp` has the delete applied first without the fix. `aLookupThatFailsLetsTheNextActionGo` guards the new wait.
On `6b5710cd` the seed passes with this fix alone.
