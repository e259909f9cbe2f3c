# A farm that breaks mid-run quarantines the healthy events that it held

Status: fixed

**Found by** a tester of the fixes, a model.

**How it showed.** Three worker loops filtered a backlog, and from one moment every handler raised. 35 s later 52 healthy events were in quarantine, though none was finished since the first failure.

**Cause.** A worker counted as proven if it had finished an event since the suspect's first failed claim was *granted*. A busy loop nearly always has. The manual asks for a finish since that claim *failed*.

**Fix.** Each replica numbers the finishes that it applies, and an event notes that count at its first failure. So the log's order decides. Neither number is stored, and the owner's verdict is logged as before.
The tester's script now quarantines nothing, and [a lone worker's deadly event](19-lone-workers-deadly-event.md) still goes after 10 deaths.

**What failed.** `24a8e0cd` ordered them by the group's newest token, so a finish counted only from the next claim on. It also changed what a log's replay stored.
It was undone when `ArchiverTest` timed out. But that test relied on the bug: its worker finished the healthy event before the first failure.

**Slow handlers that began before the farm broke** were [a bug of their own](older-handlers-prove-a-broken-farm.md).

**Cost.** 8 bytes of heap an event. A deadly event whose group finishes nothing after its first failure now waits for the rule of the sole failure. Two of them in a quiet buffer wait for a healthy event, or about an hour.

**Tests.** In `ClaimRulesTest`: `farmThatBrokeWhileItHeldAnEventIsNoEvidenceAgainstIt`, and for the other side `finishJustAfterTheFirstFailureProvesItsWorker` and `finishProvesItsWorkerToAnOwnerThatGotTheFailureInACopy`.
`ArchiverTest.eventThatNoFilterCouldFinishIsArchivedApart` and `ClaimScenarioTest.quarantineNeedsThreeWorkers` now finish their healthy event after the first failure, with the same workers and assertions.
