# 62. A cancelled claim is renewed, and a claim with a refused keep is not

Status: fixed

**Found by** the events tester, a model.

**How it showed.** Twenty cancelled claims of chosen events were still held 15 s later, with leases of 1 s. And after a keep got `FULL`, its claim ran out, which counts against the event.

**Cause.** The caller of `claim(run, event, options)` got a derived future, whose cancellation never reached the call. And `LeaseManager` ended the hold after any failed action, on the guess that
the caller had moved on.

**Fix.** The call completes the caller's own future, and gives the event back if that was cancelled. A failed keep or delete leaves the hold as it was; a failed release still lets the lease run out.
`WorkerLoopTest` had demanded the old rule for a claim within its longest hold. It now demands the same past that hold.

**Cost.** A worker that ignores a failed delete holds the event until the longest hold ends, as the manual says, and no longer just for one lease.

**Tests.** `ClaimTest.aCancelledClaimOfOneEventIsGivenBack` and `renewalOutlivesARefusedKeep`.
