# A broken farm's older handlers send healthy events to quarantine

Status: open

**Found by** the fixer of [a like case](farm-breaks-while-it-holds-events.md), a model, and repeated by a tester of that fix, a model.

**How it shows.** Three worker loops with handlers of up to 0.4 s filter 1,500 events. From one moment on every new handler raises, while those that have begun still finish.
On real processes, 15, 28 and 42 healthy events were in quarantine within 90 s. A fourth run, on a busy machine, had none when it ended after 40 s. There are none if the older handlers raise too. Archivers get those events whole, but unfiltered.

**Cause.** Any finish after an event's first failure proves its worker, also one of a claim from before the farm broke. [The manual's rule](../../docs/promises.md#events-that-fail) says the same.

**What was tried.** Only a claim that was granted after the failure counted. The event noted the group's newest token at its first failure, and a finish needed a greater one.

| On real processes | Today | With the attempt |
|---|---|---|
| That farm | 15 to 42 healthy events in quarantine | None, in three runs |
| A worker holds a run's last 40 events, fails on two deadly ones, and then finishes the rest | Both in quarantine after 10 failures | Neither after 90 s, with 13 and 15 failures. They would need 180, about an hour |

The manual promises quarantine at 10 failures there, so the attempt was not kept. `ClaimRulesTest.finishJustAfterTheFirstFailureProvesItsWorker` and `ArchiverTest.eventThatNoFilterCouldFinishIsArchivedApart` failed with it.

**What is left to try.** The healthy events meet every condition of the manual's rule, so any fix must change that promise. A narrower change would void a worker's proof once it has failed on several other events since its last finish.
Many deadly events in a quiet buffer would then wait for the hour.

**Test.** `ClaimRulesTest.olderHandlerOfABrokenFarmIsNoEvidenceAgainstLaterEvents` is expected to fail. It passed with the attempt.
