# A broken farm's older handlers send healthy events to quarantine

Status: fixed

**Found by** the fixer of [a like case](farm-breaks-while-it-holds-events.md), a model, and repeated by a tester of that fix, a model.

**How it shows.** Three worker loops with handlers of up to 0.4 s filter 1,500 events. From one moment on every new handler raises, while those that have begun still finish.
On real processes, 15, 28 and 42 healthy events were in quarantine within 90 s. A fourth run, on a busy machine, had none when it ended after 40 s. There are none if the older handlers raise too. Archivers get those events whole, but unfiltered.

**Cause.** Any finish after an event's first failure proves its worker, also one of a claim from before the farm broke. [The manual's rule](../../docs/workers.md#events-that-fail) said the same.

**What was tried.** Only a claim that was granted after the failure counted. The event noted the group's newest token at its first failure, and a finish needed a greater one.

| On real processes | Before | With the attempt |
|---|---|---|
| That farm | 15 to 42 healthy events in quarantine | None, in three runs |
| A worker holds a run's last 40 events, fails on two deadly ones, and then finishes the rest | Both in quarantine after 10 failures | Neither after 90 s, with 13 and 15 failures. They would need 180, about an hour |

The manual promises quarantine at 10 failures there, so the attempt was not kept. `ClaimRulesTest.finishJustAfterTheFirstFailureProvesItsWorker` and `ArchiverTest.eventThatNoFilterCouldFinishIsArchivedApart` failed with it.

**The plan** was to void a worker's proof once it had failed on three other events since its last finish. Then any four deadly events at a run's end would wait for the hour, since a sound farm goes on failing on those.
We guessed that the audit's `ALWAYS_RELEASE` would fail with it. That was wrong: a rough version of it passed one seed.

**Fix.** Only *first* failures count, and they are ordered by their claims. A broken farm fails on new events, and finishes nothing that it claims from then on, whereas a sound one only fails on the same events again.
At a suspect's last try, its owner looks for three such events in its node's groups (`FirstFailures`). If it finds them, it logs a `DoubtedClaim`, which clears the stored proof. Old logs replay as they did.
The stored proof stays because an event that kills its workers leaves no proven one alive for its last try. So this is one rule more, and not one fewer.

**Seen.** Three workers of eight slots broke in a backlog of 1,500 events, on real processes. After 60 s, 0.9.1 had 4 and 14 in quarantine, and the fix none in either run.

**Where it ends** is [a limit](quarantine-errs-both-ways.md).

**Tests.** `ClaimRulesTest.olderHandlerOfABrokenFarmIsNoEvidenceAgainstLaterEvents`, which was expected to fail, and `FailedClaimScenarioTest.olderHandlersOfABrokenFarmQuarantineNothingThoughOnlyOtherGroupsGetNewEvents`.
For the other side, `ClaimRulesTest.manyDeadlyEventsThatASoundFarmLeavesBehindGoToQuarantine`.
