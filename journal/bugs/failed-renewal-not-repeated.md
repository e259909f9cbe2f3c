# A failed renewal isn't tried again for a third of the lease

Status: fixed

**Found by** the clients' tester, a model.

**How it showed.** A gateway was cut off for 30 s of a lease of 60 s. It reached the nodes again with 5 s left, but sent no renewal, and the keep got `STALE_TOKEN`.

**Cause.** The next renewal was planned a third of a lease after the last, whatever that one's answer.

**Fix.** After a failure it is sent again at once, but at most once a second.

**Tests.** `ClaimTest.aRenewalThatFailsIsRepeatedWhileTheLeaseLasts`.
