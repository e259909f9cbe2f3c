# A restarted heir took 3 s to own its group again

Status: fixed

A salvage's heir that was restarted at once became the owner only after 2.8 to 3 s, though it was its group's only voter.

**Cause.** A restarted replica leaves the first election to the map's preferred owner, for nine or ten timeouts. It did so even if that owner had no vote.

**Fix.** A group's only voter stands at once.

**Test.** `SalvageScenarioTest.theLedgerCountsEachEventThatLostFragmentsOnce` allows 3 s in all, and fails without the fix.
