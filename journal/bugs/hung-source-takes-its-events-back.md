# A hung source takes its events straight back

Status: fixed

**Found by** the clients' tester and the tester of public reports, both models.

**How it showed.** A filter with 32 slots hung at a run's end. Its source gave the events back after each lease and claimed them again, so an idle filter finished 5 to 9 of 32 in 45 s.

**Cause.** A give-back frees its slot, and the loop claims for every free slot.

**Fix.** A source that gives an event back for waiting pauses its claims until `next` is called. The libraries tell the gateway with `PAUSE` and `RESUME`. After a first pause one of these leads every batch, so a lost or late word is put right by the next heartbeat. The idle filter now finishes all 32 in 10 s.

**Cost.** The first `next` after a pause waits for a claim. So a program that calls it less often than once a lease must give it a wait. A gateway of 0.17.0 refuses the two words, and claims as before.

**Rejected.** `PAUSE` as the heartbeat itself: an older gateway would have heard no sign of life, and renewed nothing.

**Test.** `SourceScenariosTest.aHungSourceLeavesItsEventsToOthersUntilItIsAskedAgain`.
