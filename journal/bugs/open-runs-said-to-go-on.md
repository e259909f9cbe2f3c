# In a total outage, the status said that open runs go on

Status: fixed

**Found by** a model, with five of six nodes killed.

**How it showed.** No group had a majority, and the advice on the controller ended with "Open runs go on without it."

**Fix.** That is said only while no group is stopped.

**Test.** `BlameTest.openRunsAreSaidToGoOnOnlyWhileNoGroupIsStopped`.
