# Salvage applies a stale delete, and a kept event is gone

Status: fixed

**Found by** a tester, a model, who asked what an heir's uncommitted entries may hold.

**How it showed.** An owner froze and was cut off. Its followers gave its claimed events to other workers, whose keeps got `OK`, and were then lost.
The old owner woke, and logged the first workers' deletes before it stepped down. A salvage on it applied them.
On three real nodes 8 of 24 kept events were gone, though the survivor had all their fragments. The ledger had them as deleted.

**Cause.** The heir applied its whole log as if it had committed. Only the other survivors left out the deletes.

**Fix.** A delete that the heir doesn't know to be committed only ends its claim. The event is offered again.

**Cost.** So are the events of the last deletes that did commit, if the heir had not heard so: one batch, or about 200 ms of them if it has restarted.
Those whose payloads no survivor has come as `SALVAGED`. The log doesn't tell the two kinds apart.

**Rejected.** Applying only puts and keeps, as the other survivors do. That would also undo the last claims, marks and discards, for no gain in data.

**Test.** `DeposedHeirScenarioTest.aStaleWorkersDeleteDoesNotCostAKeptEvent`.
