# After a salvage, a saved put can be on one disk while other nodes stand by

Status: fixed

A reviewer, a model, found it in the journal. The heir stayed the only voter while a survivor was silent, or while it lacked room. It answered `SAVED` all that time, even with healthy nodes to spare, so the loss of that one disk would have lost those puts.

Now `HeirsPuts` holds each answer until the put is on the usual number of disks, learners' included. That is a majority of the replicas, or of the zones if fewer are left in the map. Without such members the put gets `NO_MAJORITY`, and the busy signal counts the group as stopped.

Refusing until there is a second voter would have been simpler. But a full heir gets none until it has drained, and its half-built events need puts to drain.

**The cost.** A salvaged group takes no puts until another node has copied it.

`SurvivorsScenarioTest.aPutThatIsSavedMeanwhileIsOnTwoDisks` shows it, and `theTriggerIsHeldUntilThen` the signal.
