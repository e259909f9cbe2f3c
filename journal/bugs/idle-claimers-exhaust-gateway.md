# Plain `EV.CLAIM` runs the gateway out of heap at about 64 filters

Status: fixed

**Found by** the clients tester, a model.

**How it showed.** Filters claimed 4 MB each, one at a time, deleted their events and stayed connected. The 64th met `OutOfMemoryError` in a gateway that held no command or reply.

**Cause.** A session kept its last claim's future, to cancel it at a close. That future held the leases, and they their fragments, outside the memory budget.

**Fix.** The session keeps a future of its own, which has no value and lets go of the claim's when that completes.

**Cost.** One small object for each claim.

**Test.** `aSessionDoesNotKeepItsLastClaimAlive` in `OwnTroubleTest`.
