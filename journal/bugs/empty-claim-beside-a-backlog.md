# A claim without a wait comes back empty while events are ready

Status: fixed

**Found by** the clients' tester, a model.

**How it showed.** Eight filters on one gateway asked for 256 events each, of 600. Three claims in ten were empty, with hundreds of events left.

**Cause.** A request takes all that it asks for off its node's offer, though a reply has only one group's events. The other calls saw no offer left, and ended.

**Fix.** A call doesn't end empty while its client has a claim in flight. The reply brings the true offer.

**Tests.** `ClaimTest.aClaimThatDoesNotWaitIsNotEmptyBecauseAnotherAskedForMoreThanItGot`.
