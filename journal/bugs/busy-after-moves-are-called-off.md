# The trigger stays paused after moves are called off

Status: open

**Found by** a check of the changed tests, by a model. With the farm off, four nodes were 80 to 83% full. After a drain was undone the busy signal stayed up on five of six seeds, and so after a node's return. No data is at stake.

**Cause.** The signal falls under 85%. Garbage in segments that are over 70% live isn't collected, and leaves a node up to 6% fuller. And the warning counts up to a segment more than the node holds, which is 2% of a simulated disk.

**What failed.** A node whose payloads had stayed the same for 3 s dropped that margin, and emptied segments with 5% of garbage while it warned. The signal then fell on all six seeds.
But `ReturningFullScenarioTest.itGivesUpWhatWasDeletedMeanwhileToMakeRoomForALargerIndex` then ended in `FULL` for good with 780 events, also if refusing nodes collected no more than before. That wasn't traced, so the change was undone.

**Test.** `OverfullMovesScenarioTest.theTriggerMayRunAgainOnceADrainThatDidNotFitIsUndone`, which is expected to fail.
