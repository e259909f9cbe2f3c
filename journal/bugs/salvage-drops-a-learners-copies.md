# Salvage drops fragments that a running learner has

Status: fixed

**Found by** a fixer, a model, from reading. Another showed it on real processes.

**How it showed.** A voter was away while 4,000 fragments were saved, and a learner had fetched 70% of them. The voter returned and took the log. Then the two other voters died.
Salvage chose the voter, whose log was newer, and kept 327 fragments. However long the operator waited, `LACKING` didn't fall.

**Cause.** A replica asked learners for a payload only after damage. That is enough while a majority of the voters runs.

**Fix.** A replica that knows of no owner asks the learners too (`PayloadRepair.mayNeedLearner`). The same steps now keep 2,875, which is all that the two had.

**Wrong guess.** The lead blamed the choice of the heir. But the learner would have lost the newer entries.

**Left.** A node that is no member in the heir's log wasn't asked. [A later fix](salvage-drops-what-a-running-node-holds.md) asks it.

**Cost.** During an election, a fetch may go to a learner in vain, and the next follows 50 ms later.

**Test.** `SalvageScenarioTest.survivorFetchesWhatOnlyALearnerHas`.
