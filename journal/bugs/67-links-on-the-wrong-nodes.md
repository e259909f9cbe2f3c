# 67. When host names swap addresses, links stay on the wrong nodes

Status: open

**Found by** a tester, a model.

**Tests.** `SickNodeScenarioTest`, marked as expected to fail.
