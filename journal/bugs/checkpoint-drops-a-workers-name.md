# After a restart or a move of its group, the status names a worker by its number

Status: open

Harm: misleading

Meanwhile: `evbuf take-back` ends the claim all the same, and the event's next claim has its worker's name.

**Found by** a model, in trying the status through changes of owner.

**How it shows.** A worker renews a claim and never finishes it. The status and `evbuf run oldest` name the worker. After a change of owner they may give only its number.

**Cause.** The name comes with the claim's entry, and a checkpoint leaves it out. So a replica that was filled or restarted since the claim doesn't have it. A plain failover keeps it.

**What is left to try.** A new kind of item that holds the names of the workers with claims, or a name in each renewal.

**Test.** `OverdueClaimsTest.ownerThatGotTheClaimInACheckpointNamesItsWorker`, which is expected to fail.
