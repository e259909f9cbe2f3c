# A refused `run open` advises a salvage that does nothing

Status: fixed

**Found by** a tester, a model, on real processes.

**How it showed.** The controller had been salvaged, and three groups waited for dead nodes after a reboot. `run open` said to run `evbuf cluster salvage`, which answered that there was nothing to salvage.

**Fix.** The refusal points to the status, which tells such a wait from a lost majority.

**Test.** `SalvageScenarioTest.aStoppedGroupsSurvivorCannotVouchThatARunNumberIsFree`.
