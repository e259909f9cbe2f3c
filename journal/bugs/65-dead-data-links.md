# 65. An owner whose data links are dead keeps its groups

Status: open

**Found by** a tester, a model.

**Tests.** `SickNodeScenarioTest`, marked as expected to fail.
