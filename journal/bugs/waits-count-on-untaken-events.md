# A leave-out or `--full-after` waits for events that nobody takes

Status: fixed

**Found by** the tester of stages, a model, on 0.13.0.

**How it showed.** In a full buffer, a small held run kept another's leave-out from acting. A held later stage did the same to its own run's `--full-after`.

**Cause.** Both wait while workers can make room, and counted any built event for that.

**Fix.** Neither counts a stage that is held, or whose results find no room. A leave-out counts another run's stage only if a worker has finished one of its events within 10 s.
`--full-after` still waits for a held first stage, behind which marked events would only queue. A node no longer takes held events for room to come, either.

**Cost.** If another run's farm pauses for over 10 s in a full buffer, a leave-out no longer waits for it.

**Tests.** `StuckRunsScenarioTest.aLeaveOutDoesNotWaitForAnotherRunsUntakenEvents` and `fullAfterDoesNotWaitForAHeldLaterStage`.
