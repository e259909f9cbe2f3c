# A new group can be laid out on two emptied disks

Status: fixed

**Found by** the simulator, which was then [changed to avoid it](../decisions/simulator-blind-spots.md). A review of the changed tests, by a model, noted that the product still did it.

**How it showed.** Two nodes lost their disks within three seconds, and the controller laid a group out on their old identities, by their last reports. The group never had a majority.
A run that opened in those seconds took it, so that part of its puts failed until a salvage. No data was at stake.

**Cause.** No report says that a disk is still there, so no rule of placement can prevent this. But nothing checked that a new group had come to life, or replaced one that hadn't.

**Fix.** A run doesn't take a group until its founders have reported it. And a group that no run has used is founded anew, in a later generation, once a majority of its identities is replaced or declared lost (`StillbornGroups`).

**Left to an operator.** A group of one replica, where every lost disk takes a salvage. And a group in a map that may have lost edits, since such a map may lack a run.

**The simulator keeps its rule.** A group on one emptied identity may serve a run, and a second lost disk is then a lost majority.

**Cost.** A run that opens just as groups are laid out waits for the next reports, a second at most.

**Test.** `YoungGroupScenarioTest.aGroupThatIsLaidOutOnTwoEmptiedDisksIsFoundedAnewBeforeARunTakesIt`.
