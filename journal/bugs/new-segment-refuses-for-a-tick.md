# A node at 98% refuses new events for a tick, and tells nobody

Status: fixed

**Found by** `ManyLeaveOutsScenarioTest`, in which a put got `FULL` while every packet said that its node took new events.

**Cause.** Between two surveys the room fell by one segment, and the next survey restored it. By the code, a new segment counts at once, and the garbage in the one that it closed only in a survey.

**Fix.** A node surveys before it begins to refuse.

**Wrong guess.** That the test only missed the next packet. Waiting a heartbeat changed nothing.

**Test.** Three cases of `ManyLeaveOutsScenarioTest`, unchanged.
