# A second restart makes a forgotten copy pass for a late one again

Status: fixed

**Found by** a reader of [the fix for rolled-back copies](rolled-back-copy-passes-for-a-late-one.md), a model.

**How it shows.** A disk is rolled back unnoticed. Both replicas that lack the fragment catch up, and are killed before they have fetched it. After their restart the group counts as whole with one copy, until the late copies are made.
Nothing is lost unless the last holder's disk fails meanwhile.

**Cause.** `RestartWait.forgottenThrough` was in memory, and the marker already vouched for the group.

**Fix.** A replica that starts counts all that it lacks as repair, through the end of its log. It already did so for what its checkpoint lacks, so a restart now has one rule and not two.
Letting the marker vouch only after the repair would have made every restart during one wait for witnesses.

**Test.** `LateCopyScenarioTest.alsoIfThoseThatLackItRestartAgain` restarts both at each of the repair's first 75 ms. Seven of those failed before.
