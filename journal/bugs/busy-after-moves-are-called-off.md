# The trigger stays paused after moves are called off

Status: fixed

**Found by** a check of the changed tests, by a model. With the farm off, four nodes were 80 to 83% full. After a drain was undone the busy signal stayed up on five of six seeds, and so after a node's return. No data is at stake.

**Cause.** The signal falls under 85%. Garbage in segments that are over 70% live wasn't collected, and left a node up to 6% fuller. And the warning counted up to a segment more than the node holds, which is 2% of a simulated disk.

**Fix.** A node that holds the trigger back, and whose payloads have stayed the same for 3 s, drops that margin. It also empties segments with 5% of garbage, if all of them together free more segments than their survivors take.

**What failed.** A first try lacked that last condition, and `ReturningFullScenarioTest` then ended in `FULL` with 780 events. That test fills a node to within less than a segment.
The likely cause is that emptying one thin segment opened another for its survivors, which counts as taken whole. The try was not kept, so this is inferred.

**Cost.** A node that rests above 85% rewrites its thinly spoilt segments once.

**Test.** `OverfullMovesScenarioTest.theTriggerMayRunAgainOnceADrainThatDidNotFitIsUndone`.
