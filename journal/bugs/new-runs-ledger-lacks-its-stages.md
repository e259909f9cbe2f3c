# A new run's ledger lacks its stages

Status: fixed

**Found by** the tester of the libraries, a model.

**How it showed.** Just after an open, 24 and 43 of 150 ledgers had no `stages`.

**Cause.** Only groups that knew the run named them.

**Fix.** The client starts its sum from the stages in the run's record.

**Test.** `AccountsTest.aRunThatNoGroupKnowsYetHasItsStages`.
