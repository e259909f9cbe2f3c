# The ledger doesn't count events that a salvage made incomplete

Status: fixed

**Found by** the core tester, a model.

**How it showed.** After a salvage, filters got 160 of 1,000 events as `SALVAGED`, and `run show` said "0 events went on incomplete".

**Cause.** An event was counted only as it became claimable, and these had been complete then.

**Fix.** `EventMachine.dropLacking` counts a complete event as it loses its first fragment. A salvage is no log entry, so stored logs apply as before. Earlier salvages stay uncounted.

**Test.** `SalvageScenarioTest.theLedgerCountsEachEventThatLostFragmentsOnce`.
