# 55. "Nothing was done" after something was

Status: fixed

**Found by** the events tester, the tester who kept a record of calls, and one who followed up leads, all models.

**How it showed.** `mark-incomplete` got `NO_MAJORITY` and had marked 270 of 400 events. `run leave-out 1 2-4` got `INVALID` for 4, and had left 2 and 3 out.
`run close` got `NO_MAJORITY`, and the run was closed.

**Cause.** Each passed on the refusal of one step or one group as the answer to the whole.

| Call | Fix |
|---|---|
| `mark-incomplete`, `run discard` | Refused only if every group refused, and otherwise `UNKNOWN` (`Futures.allParts`) |
| `leave-out`, `put-back` | All the subdetectors go in one request, which the controller checks whole. Checking the numbers first would have missed the limit of 1,024 spans |
| `run close` | A node's "it has begun, ask again" now puts the call in doubt, so a later refusal can't replace it |
| `declare-lost` | It ended the controller's restart wait, and could then be refused. Now it does so only if the controller is silent, and any failure after that is `UNKNOWN` |
| `drain`, `zone out`, `init` | A refusal while they wait is `UNKNOWN`, and says what was done (`ClientCommand.hasDone`) |
| `replay` | A refused put is `UNKNOWN` if others may have been saved |

The last three rows were found by reading.

**Cost.** `declare-lost` waits an eighth of its deadline for a silent controller before it ends the wait.

**Tests.** `OrderScenarioTest`: `aMarkIsRefusedOnlyIfNoGroupTookIt`, `aCloseThatHasBegunIsInDoubtThoughTheControllerThenStops` and
`aLossIsInDoubtOnceTheControllerMayHaveStoppedWaiting`. `AdminCommandsTest.subdetectorsAreLeftOutAllTogetherOrNotAtAll`, archive's `aReplayThatIsRefusedPartWayIsInDoubt`, and cli's `aLeaveOutWithOneWrongNumberLeavesNothingOut`.
