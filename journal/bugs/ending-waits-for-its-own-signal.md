# A run's ending waited for ever, on a signal that only its close would lower

Status: fixed

Harm: stall

**Found by** the testers of a week on shift and of the review's leads, both models, on 0.17.0.

**How it showed.** A dead readout's half-built events, or the run's own stopped groups, kept the busy signal up. `run close --last-event` was recorded, and 60 s later the run was open and the next one paused. The status didn't say why.

The same rule also lost fragments. With under a tenth of the groups stopped the signal stays down, so the wait ran on, and the close shut out what writers had been told to send again.

**Cause.** The wait stood still while the signal was up, which is neither needed nor enough for a readout to be held up.

**Fix.** Only a client knows that it is held up. So it tells any node, whose reports tell the controller, the lowest event of each run whose put has waited a fifth of its deadline, or a second, or got `FULL`, `NO_MAJORITY` or `UNKNOWN`. A wait stands still for 15 s after such a report, if its close would shut that event out. The status names the run. The signal stands in for the reports only where there can be none yet: below level 15, and in a controller's first 15 s.

| Rejected | Why |
|---|---|
| Go by the puts that nodes hear or refuse | No node hears a put for a stopped group |
| Let an ending run raise no `STOPPED` | A trigger may still be on that run, and its healthy groups' events would wait for the dead nodes |
| Tell the controller itself | It was built. In an outage every readout then looked for the controller, whose replicas announce nothing, and `OwnerWatchScenarioTest` caught the polling |
| Go by the refusals in the summary | They lack a writer's resends, and have no event, so one stopped group would keep every block from closing |

**Cost.** A close comes up to 15 s later after a slow or refused put, even if its readout has dropped it. A client with puts under way looks at them once a second. A gateway of 0.17.0 doesn't report its writers' resends to a stopped group, nor a Java client of 0.17.0 a put before its deadline, so upgrade both before `finalize`.

**Two losses that this fix brought,** both found by its tester, a model, and mended. A writer offers only the newest fragment that it holds for a stopped group, which may lie past the ending, so 60 to 97 of 300 were shut out. An offer that is turned away now holds all of its run's endings. And a client told only of its 16 highest runs, where it now tells of all.

**A find on the way.** The first scenario failed with the fix in place, because the simulator's links wrote calls and replies at the lowest level, though they named the highest.

**Tests.** `EndingScenarioTest`, `EndingWaitsTest`, `HeldReadoutsTest`, and `RankedListTest.aCloseThatWaitsForHeldPutsSaysSoAndHowToEndIt`. In both testers' cases the run now closes after its wait.
