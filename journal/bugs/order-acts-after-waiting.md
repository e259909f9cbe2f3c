# An order that waited at the controller acted after its deadline

Status: fixed

**Found by** a model that read the code.

**How it showed.** In the simulator, with all disks stalled, a leave-out waited behind another order's commit and ended in `UNKNOWN`.
When the disks returned, it began to act, against the promise `ORDER`.

**Cause.** Its ticket was checked only when it arrived.

**Fix.** It is checked again after the round that confirms the owner, which covers discards too, and when the controller takes it from its queue.
An order that is in the log by its deadline may still commit later, but never after a later order.

**Test.** `LateOrderScenarioTest.anOrderThatWaitsAtTheControllerPastItsDeadlineIsDropped`.
