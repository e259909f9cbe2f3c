# A restarted heir takes 3 s to own its group again

Status: open

On five nodes with two dead, a salvage's heir is restarted at once. It is its group's only voter, yet becomes the owner only after 2.8 to 3 s. Its ledger is right a second later.
This showed once the controller had five voters. The cause is not traced.

**Test.** `SalvageScenarioTest.theLedgerCountsEachEventThatLostFragmentsOnce` allows 3 s in all, and is expected to fail.
