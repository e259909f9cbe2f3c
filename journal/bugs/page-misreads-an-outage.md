# The page calls resent puts lost, omits an outage's dead time, and blames archiving

Status: fixed

**Found by** the operator's tester, a model, in a browser.

| How it showed | Cause | Fix | Test that failed before |
|---|---|---|---|
| "Losing data" while a writer rode out a full buffer, and lost nothing | Every refusal and all dead time had that word. No node knows whether a put will be resent | The page says "held up", in the same red, unless events are incomplete | `StatusPageTest.everyLossOfPhysicsIsRedAndSaysWhatToDo` |
| With two of three nodes frozen and no trigger polling, the headline had 40% dead time and the row none | A lone node counts dead time only while a client believes it | A row has at least the time for which the page saw the signal up for stopped groups | `ConditionHistoryTest.aStopHasItsDeadTimeThoughNoTriggerHasMadeTheNodesCountIt` |
| For 2 s after a thaw, the pause's first cause was "nothing is being archived" | Only the farm was excused by an outage | Archivers are too | `BlameTest.archivingIsNotBlamedForAnOutage` |

**Not built.** The page as a client that follows the signal. One that is cut off with a minority would then add false dead time to the run's summary.

**Cost.** The row's own figure lacks up to one poll, which takes 3 s in such an outage. A page that is cut off with a minority shows the dead time of its side. The JSON's `losing` is as it was.
