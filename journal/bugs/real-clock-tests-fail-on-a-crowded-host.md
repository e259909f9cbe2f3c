# Tests on real processes fail on a crowded host

Status: open

Harm: test

**Found by** runs of `.ci/run` on a machine with other work. None was traced to its end, so the host is only the likely cause.

| Test | Load on 32 cores | How it showed |
|---|--:|---|
| `FeatureAuditTest` | 60; 130 | Puts went unserved for 6.0 and 6.3 s after a kill, where 5 are allowed |
| `AuditTest` | 130 | The same for 7.1 s, and for 5.8 s behind lagging links. Its light load had saturated the nodes from the start |
| `MonthsOfRunningIT` | 60 | Four of 49,616 puts were shed |
| `FarmIT` | 60; 130 | Ten events were unclaimed at the end of a step, while claims yielded at 300 ms. At 130, a step failed and a run didn't end in time |

**What has changed.** The tests now have one budget for the machine, and the simulator runs apart from them. Claims no longer yield so early, and a node [sheds only while its own queue is full](../decisions/brakes-let-go.md). With all of that, these four passed at a load of about 50. Freezes of 1.5 and 3 s at a light load, made on purpose, lost no put before or after.

**Also by chance.** Any change of timing draws the simulator's seeds and scenarios anew. `LightLoadScenarioTest` and a case of `StallScenarioTest` [failed for one random draw less](long-silent-seeds-get-too-short-a-wait.md), so the nodes meet those demands only in some phases. So it is with `OverloadScenarioTest.ofWorkersRefusesNoPutWhileThereIsRoom`, which fails three seeds of nine. Stopping claims at a load of 600 ms cured those, but the oldest event then waited 4.2 s in two other cases, where 4 are allowed, so that was undone.

**Test.** None: these pass on a machine that runs nothing else.
