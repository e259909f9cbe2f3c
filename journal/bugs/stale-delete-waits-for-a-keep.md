# An action with an old token waits for another claim's keep, and gets `FULL`

Status: fixed

**Found by** the simulator, on `db5e9e5e`, at seeds 8064558 and 8067136.

**How it showed.** In a full buffer a client held an event for the second time, and its keep waited for room. A delete with the token of its first claim got `FULL` at its deadline, instead of `STALE_TOKEN` at once.

**Cause.** Since [bug 56](56-delete-overtakes-keep.md) a node holds back what follows a waiting keep in one message. It did so by the event, while the order is promised, and matters, only within a claim.

**Fix.** It goes by the token too, as the client does.

**Wrong guess.** That the buffer had no room left even for a delete.

**Cost.** None.

**Tests.** `ResultScenarioTest.aStaleDeleteDoesNotWaitForTheKeepOfALaterClaim`.
