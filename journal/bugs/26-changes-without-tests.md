# 26. Late changes of behaviour had no test

Status: fixed

**Found by** an audit of the history, by a model.

**Cause.** They were tuned in models or on many machines, and committed on those figures alone.

**Fix.** Each has a test that was seen to fail with the change undone. None had to be undone for good.

| Commit | Change | Test |
|---|---|---|
| `f9507911` | A put's wait for a former owner is not the new one's load | `SlowNodeScenarioTest.aSuccessorDoesNotSeemSlowForWhatPutsWaitedBeforeItsTime` |
| `9006b1b5` | No loans while puts take under 20 ms | `SlowNodeScenarioTest.aSlowProcessorIsNoReasonToLendWhilePutsAreQuick` |
| `97850a5c` | One slow put for each node and burst in the report | `LatePutTest` |
| `c379aa5d` | A late owner is asked less often while all answers are late | `PutOutageTest.anOwnerWhoseAnswersAreAlwaysLateIsNotAskedWhetherItStillOwns` |
| `600296c4` | A client looks for expired calls only at the first deadline | `PutOutageTest.eachPutOfAnOutageEndsAtItsOwnDeadline`. That commit only saves work, so this one failed with the wrong deadline chosen |
| `d20eb5c9` | A long uncommitted tail is replayed in linear time | `RaftReplayTest` |

Two have none of their own. `d960b9b5` only deleted rules, and the models that judged them are tests. `525e56f9` sends the map's edits on another link, which saves handshakes and changes no answer.

**Wrong guess.** That a few milliseconds of lag would show `9006b1b5`. They never moved a group, with or without it. It takes a slow processor, and over 800 puts before the node's speed is known.
