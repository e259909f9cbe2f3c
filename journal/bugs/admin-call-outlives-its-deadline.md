# An operator's call outlives its deadline

Status: fixed

**Found by** the simulator, on `85ebbff4`, at seed 9041598.

**How it showed.** A client was paused during `discardRun`, which then went on past its deadline. With no pause, a first map that came late did the same to `discardRun`, `map` and `groupsNeeding`.

**Cause.** Later steps of these calls, and of `sample`, took a new deadline when they began.

**Fix.** They get the call's own.

**Left so.** `status`, `survey` and `declareLost` go on to ask single nodes, each with time of its own, since a silent node is part of their answer. So does the last step of `groupsNeeding`.

**Cost.** None.

**Tests.** `AdminDeadlineScenarioTest`.
