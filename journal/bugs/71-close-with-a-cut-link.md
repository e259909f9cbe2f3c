# 71. With one link to the controller's node cut, no run could close

Status: fixed

**Found by** the replication tester, a model.

**How it showed.** Every group served, but `run close` ended in `UNKNOWN` for as long as the cut lasted.

**Cause.** Only a group's owner reported that it had closed a run, and reports go straight to the controller.

**Fix.** Every replica that knows of an owner reports it. What a replica has applied is committed, so its word is as good.

**Cost.** While runs are closing, a report names them for every replica instead of every owned one.

**Test.** `OrderScenarioTest.aRunClosesThoughAnOwnerIsCutOffFromTheController`.
