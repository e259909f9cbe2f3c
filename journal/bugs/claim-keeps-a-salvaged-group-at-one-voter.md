# A claim on a lost payload keeps a salvaged group at one voter

Status: fixed

**Found by** a model, in the [test of salvage](../measurements/salvage-test.md).

**How it shows.** An event is claimed at a salvage, and no survivor has its payload. For as long as the lease lasts or is renewed, the group gets no second voter, though new nodes wait.
The worker's reads get `NO_MAJORITY`, "has not reached its owner from another replica yet", and the status expects the repair to take "about 4 s". It ends with the claim, as by `evbuf take-back`.

**Cause.** `Salvage.drop` spares a claimed event. So the heir still lacks a payload that has no mark, and counts as gathering.

**Fix.** After 20 s the heir marks such a payload as unreadable, and goes on. The event then stays, like any with a lost payload.
Marking at once would do that to every event that was claimed at the failure. `AfterSalvageScenarioTest.alsoWhileItLasts` shows it.
