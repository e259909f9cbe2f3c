# A take-back that ended in `UNKNOWN` acted long after its deadline

Status: fixed

**Found by** the tester of the promises, a model.

**How it showed.** A gateway's packets to the nodes were dropped. 4 s after `UNKNOWN` the event was still claimed. When the path returned, the worker lost its claim.

**Cause.** A take-back was sent as a worker's give-back, which needs no ticket. [The fix for late orders](old-order-comes-back.md) took that for harmless, since it names
one claim's token. But that claim can be renewed for as long as its worker needs.

**Fix.** It is an order of its own, `TakeBack`, with a ticket and [a receipt](resent-mark-counts-too-few.md).

**Cost.** A take-back takes four round trips, where it took two.

**Test.** `LateOrderScenarioTest.aTakeBackEndsNoClaimAfterItsDeadline`.
