# The simulator waits for held events that its operator can't resume

Status: fixed

**Found by** the simulator on `560fc52b`. Both are faults of the simulator, and showed as "complete events never finish". The events were in a held stage.

| Seeds | Why the run stayed held | Now |
|---|---|---|
| 50002206, 50002585, 50002612 | The demand for progress under load moves one node 30 to 60 ms away, here the controller's owner. The operator had a deadline of 300 ms. An order takes a round trip each for its ticket, its sending, the owner's confirmation and the commit. So each try ended in `UNKNOWN`, rightly, for 120 s | While that lag lasts, holds and resumes have the default deadline of 5 s. Other orders keep theirs, and the demand is the same |
| 50002741 | With one replica the faults may wipe any disks, and had wiped the controller's majority. Only the controller resumes a run | With one replica, a run whose resume was never acknowledged is excused if the controller's majority is gone for good |

**Rejected.** A distant controller could hand its group over, as other owners do. It stays on purpose: a new one would time a dead node's silence anew.

**Test.** `DistantOperatorScenarioTest.aDistantControllerResumesARun` shows that the default deadline is enough. The product didn't change, so it passed before too.
