# A second restart makes a forgotten copy pass for a late one again

Status: open

**Found by** a reader of [the fix for rolled-back copies](rolled-back-copy-passes-for-a-late-one.md), a model.

**How it shows.** A disk is rolled back unnoticed. Both replicas that lack the fragment catch up, and are killed before they have fetched it. After their restart the group counts as whole with one copy, until the late copies are made.
Nothing is lost unless the last holder's disk fails meanwhile.

**Cause,** by reading. `RestartWait.forgottenThrough` is in memory, and the marker already vouches for the group.

**Left to try.** Let the marker vouch only once the repair is done. Or count all that a replay finds lacking as repair, as a loaded checkpoint does.

**Test.** None yet. In `LateCopyScenarioTest.rollBackOneOfTwoHolders`, kill and restart the owner and the spare 1,400 ms after the three starts. At `1c802ab5` that fails, and the other 149 multiples of 10 ms up to 1,500 pass.
