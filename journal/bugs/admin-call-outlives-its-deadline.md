# An operator's call outlives its deadline

Status: fixed

**Found by** the simulator, on `85ebbff4`, at seed 9041598.

**How it showed.** A client was paused during `discardRun`, which then went on past its deadline. With no pause, a first map that came late did the same to `discardRun`, `map` and `groupsNeeding`.

**Cause.** Later steps of these calls, and of `sample`, took a new deadline when they began.

**Fix.** They get the call's own.

That first left out `status`, `survey`, `declareLost` and the last step of `groupsNeeding`, which ask single nodes. The docs make no exception for them, so they now share the call's deadline too.
A silent node is part of their answer, and time that has run out must not pass for silence. So a survey, or a status without a controller, fails if a silent node had under an eighth of the deadline, and `declareLost` leaves a controller's wait alone in that case.
A survey asks a node's contacts as soon as it has answered. It used to wait for all others first, and a silent one would now leave no time.

**Cost.** Without a controller, a survey gives nodes half to three quarters of the deadline, not all of it. A `declareLost` that is recorded late may end `UNKNOWN`, and is then repeated, as the command does by itself.

**Tests.** `AdminDeadlineScenarioTest` and `AdminDeadlineTest`.
