# 19. A lone worker's deadly event was quarantined only after about an hour

Status: fixed

**Found by** an audit of the known limits, and shown on real processes by the record tester, a model.

**How it showed.** With `--quarantine-after 3` and one worker process, an event killed it 14 times in 100 s and was not quarantined.

**Cause.** A failure counted in full only if that worker had finished another event of the group since the suspect first failed. A restarted worker has a new name, and in a quiet buffer nothing else to finish.
What it finished in other groups didn't count.

**Fix.** A broken worker fails on whatever it gets, and a deadly event fails alone. So an event is also at fault if one of its workers has finished an event of any group on the owner's node,
and no filter has failed on another since. Owners tell their neighbours when a filter fails. This evidence is weaker, so the event gets twice its tries, and at least 10,
whose back-offs leave a broken worker seconds in which to fail on something else. It is weighed only for the last try, and logged as any proven claim is, so the disk format is the same.

**What failed,** as a tester of the fix, a model, showed. A node that had been down or frozen applied old finishes after newer failures, which proved a broken farm: 4 of 12 healthy events were quarantined at once.
So the evidence now only singles the event out. It must then fail once more and wait out its back-off, with no other event failing.

| Not taken | Why |
|---|---|
| Only the group's own failures | A broken farm would lose one healthy event in each group |
| Only the node's | The same, for groups that share no node |
| Counting other groups' finishes as "since the first failure" | A follower that catches up applies old finishes late, and would prove a whole broken farm |

**No rule can do both things always,** which is [a limit](quarantine-errs-both-ways.md).

**Cost.** That one healthy event. A small message to each neighbour, at most seven times a second for a group in which filters fail.

**Tests.** In `FailedClaimScenarioTest`: `deadlyEventOfALoneWorkerGoesToQuarantine` and `deadlyEventGoesToQuarantineThoughItsLoneWorkerFinishesOnlyOtherGroupsEvents`.
For the other side, `brokenWorkerThatKeepsReconnectingQuarantinesNothing` and `workerThatBreaksWithTwoEventsLeftQuarantinesNeither`, which fails without the neighbours' word, and `aNodeThatCatchesUpOnOldFinishesProvesNoBrokenWorker`.
