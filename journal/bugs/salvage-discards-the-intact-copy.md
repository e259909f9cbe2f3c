# Salvage discards the intact copy of a payload that has rotted at its heir

Status: fixed

**Found by** the repair tester, a model. 0.9.0 does the same.

**How it shows.** Two of five replicas survive, both complete. Ten of 3,000 fragments have rotted on one, and ten others on the other, where the scrub has yet to come.
Salvage lists nothing as `LACKING`, and exits 0. The heir's rotten fragments then read as `DAMAGED`, and the status says that they have no readable copy. Without the loss and the salvage, they are repaired.

**Cause.** The heir asks other survivors only for what it knows that it lacks. They discard their payloads as they meet the new generation (`Replica.discardIfOutdated`), and fetch them again from the heir.
So every salvage leaves one copy for a time, however many survived.

**Not done at first.** No fix was tried, as there was no time to verify one. A survivor could keep its payloads until it has the new state, as one that is merely behind does (`EventMachine.received`), but that changes invariant 8 of [rollback.md](../../server/rollback.md#invariants).
Or the heir could read all its payloads first, which keeps the group stopped for that long.

**Fix.** [A salvage discards nothing](../decisions/salvage.md). Survivors keep their payloads, and stay members until the group has all its voters.

**Test.** `SurvivorsScenarioTest.norDoesOneThatRottedUnnoticedAtTheHeir`, and `aSurvivorStaysUntilTheGroupHasAllItsVoters`.
