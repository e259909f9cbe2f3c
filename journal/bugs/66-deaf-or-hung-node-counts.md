# 66. A node that is deaf, or whose disk hangs, keeps an empty buffer full

Status: open

**Found by** a tester, a model.

**Tests.** `SickNodeScenarioTest`, marked as expected to fail.
