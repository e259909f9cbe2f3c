# An action by token that looks its run up is overtaken by one on the `Claim`

Status: open

**Found by** the simulator, with seed 10026001 on `6b5710cd`: a keep outlived its deadline. It has not been tried on real processes.

**Cause,** from the trace and the code. `ClientCore.act` looks the run up before it enters `ActionOrder`. The keep waited there, and `Claim.delete`, called 430 ms later, entered first.
So the keep waited for the delete's later deadline. The group had no owner; with one, the delete would be applied first, as in [56](56-delete-overtakes-keep.md).

**Left to try.** No fix has been tried. Enter the order at the call, before the lookup.

**Test.** None yet.
