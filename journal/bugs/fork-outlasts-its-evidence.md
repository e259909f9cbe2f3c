# After a machine was restored with its memory, a returning node could give up a short history unreported

Status: fixed

**Found by** a fixer, a model, by reasoning, as the rest of [another bug](last-put-before-a-restore.md). Another model showed it in the simulator.

**How it showed.** A and C save puts, C learns that they are committed, and C crashes. A is put back to a snapshot with its memory, and goes on with B. No [echo](../decisions/dropped-puts.md#the-echo) stops A, and the events finish and leave their retry window. C then gave those puts up, if the group's [roll calls](../decisions/telling-histories-apart.md) couldn't tell.

**Cause and fix.** They couldn't in three cases, and [each is closed](../decisions/telling-histories-apart.md#closing-the-gaps):

| The gap | Now |
|---|---|
| C crashed within about 200 ms of its return from an absence | An absent member helps to commit nothing before the roll call of its return |
| The second history had lost its digests before it called C absent | A replica saves the digests of the entries that some member may lack |
| Other leavers had crowded C out of the record | The record holds far more. If it does run out, the group says so, and C sets its replica aside |

**What is left.** A put whose commit never reached C's disk is [a dropped put](last-put-before-a-restore.md), which may be kept without a warning. Setting aside is a false alarm if no machine was restored, but takes 64 later nodes, or leavers with 4,096 digests. A fork from before 0.17.0 has only the evidence that was recorded then.

**Tests.** In `TwoHistoriesScenarioTest`, one for each row: `andItsEventHasLongFinishedWithAnotherValue`, `theEntriesAfterTheForkAreGoneBeforeTheHolderIsCalledAbsent` and `fourOthersHaveLeftTheGroupSince`. Each failed before the fix. `HistoryTest` and `aReplicaWhoseGroupCannotTellIsSetAside` cover a record that runs out.
