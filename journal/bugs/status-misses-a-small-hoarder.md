# The status doesn't name a worker that fails under a tenth of the claims

Status: fixed

**Found by** the tester of the status page, a model, on 0.13.0.

**How it showed.** A worker that claimed 6 events/s and finished none went unnamed for 70 s.

**Cause.** The search asks every group, so it ran only while a tenth of all claims failed.

**Fix.** That threshold is gone. The search runs whenever enough claims fail for one worker to be named.

**Cost.** While claims fail, a monitor asks each group at most twice a second, and 1,000 groups a second in all. A single `evbuf status` then watches for up to 5 s.

**Test.** `DoubtfulBlameTest.aWorkerThatFailsAFewClaimsIsLookedFor`, which was expected to fail.
