# A late repeat of a saved put gets `TOO_LATE` in a drained run that often used stand-ins

Status: open

Harm: misleading

Meanwhile: the whole run's ledger stays exact. Give a retry window that outlasts the readouts' repeats.

**Found by** a tester of the known issues, a model, on 0.13.0.

**How it shows.** One slot's ranges went to its home and its stand-in by turns, 80 times. Once the run was closed, drained and past its retry window, 636 of 640 repeats got `TOO_LATE` in place of `FINISHED`. A span's ledger had 190 uncertain events.

**Cause.** A retired run keeps [at most 64 holes](guests-make-a-dense-run-uncertain.md) for each slot (`Share.MAX_HOLES`).

**Not tried.** A higher cap only moves the limit, and a retired run's record stays for good. Which ranges a group held is an arbitrary set, so no record of a fixed size names them. But a slot's two groups could compare their totals as they retire. If together they have every number, each could answer `FINISHED` for all.

**Test.** `GuestsTest.aRetiredRunKnowsItsEventsHoweverManyRangesWentToItsStandIn`, which is expected to fail.
