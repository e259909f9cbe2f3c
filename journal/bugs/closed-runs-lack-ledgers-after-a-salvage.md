# After a salvage, closed runs' blocks had no ledger, and their files no manifest

Status: fixed

Harm: stall

**Found by** the tester of the operator's tools, a model. 0.17.0 has it too.

**How it showed.** Once a salvage had begun one of a closed run's groups empty, `EV.BLOCK` got `NO_MAJORITY` for good, and the archiver's `/health` stayed at 503.

**Cause.** A group never takes up a run that is closed already, but answered "not yet" for any run that it lacked.

**Fix.** A salvaged group that lacks a closed run gives an empty share, which is closed and marked as salvaged.

**Test.** `ForgottenRunScenarioTest.aClosedRunsBlockHasALedgerThoughSomeGroupsBeginEmpty`.
