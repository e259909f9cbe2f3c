# 69. Two suspects stop a whole worker loop

Status: open

**Found by** a tester, a model.

**Tests.** `FailedClaimScenarioTest.suspectsKeepNoHealthyEventFromALoopsFreeSlots`, marked as expected to fail.
