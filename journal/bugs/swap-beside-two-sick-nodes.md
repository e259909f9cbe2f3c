# A group in a swap stays stopped beside two half-dead voters and a rebooted one

Status: open

**Found by** the simulator: seed 8004285, one of 6,000 on `3c977f93`. It has not been tried on real processes.

**How it shows.** A young group of five replicas was swapping a member, and so had six voters. One lost power before it had the group's state, and two others then fell half dead.
The operator declared one of those lost. The group had no owner two minutes later, so its run did not close. No check found a loss.

**Cause,** as far as it was traced. The rebooted voter awaits the other half-dead one, which has the longest log and can't send it. That leaves three votes of the four needed.
Why the simulator's operator didn't declare that node lost too was not traced: either the status doesn't name it, or that operator is wrong.

**Left to try.** No fix has been tried.

**Test.** `TrialTest.aGroupInASwapRecoversFromTwoHalfDeadVotersAndAReboot` is expected to fail. It runs that seed, so a change of timing can make it pass with the bug still there. It then needs a scenario.
