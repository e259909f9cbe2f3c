# 19. A lone worker's deadly event is quarantined only after about an hour

Status: open

**Found by** an audit of the known limits, and shown on real processes by the record tester, a model.

**How it showed.** With `--quarantine-after 3` and one worker process, an event killed it 14 times in 100 s and was not quarantined.

**Cause.** A failure counts in full only if that worker has finished another event of the group since the suspect first failed. A restarted worker has a new name, and in a quiet buffer nothing else to finish.

**What is left.** No fix was tried. With no other event to finish, a deadly event and a worker that broke look the same to the group. Quarantining sooner would take healthy events from a broken worker, which `brokenWorkerThatKeepsReconnectingQuarantinesNothing` forbids.

**Tests.** `FailedClaimScenarioTest.deadlyEventOfALoneWorkerGoesToQuarantine`, marked as expected to fail.
