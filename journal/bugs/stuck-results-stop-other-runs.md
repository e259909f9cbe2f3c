# One run's untaken results stop another run's drain

Status: fixed

**Found by** the tester of stages and a reviewer, both models, on 0.13.0.

**How it showed.** Beside a held run whose results took 9% of a full buffer, none of another run's 1,569 events left in 84 s. With one farm for both runs, not even deletes went on.

**Cause.** All runs' results counted against each reserve. An event whose verdict was refused held its worker, and was then the oldest again.

**Fix.** [Each run has its own backlog](../decisions/room-for-results.md), and a verdict without room gives way to other runs.

**Tests.** `StuckRunsScenarioTest.aRunDrainsThroughTheWorkersThatItSharesWithStuckOnes`. Seeds missed it since their results had 200 bytes, and their holds lasted 3 s.
