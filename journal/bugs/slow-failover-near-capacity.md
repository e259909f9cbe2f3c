# Near capacity, a failover is sometimes slower than its test allows

Status: open

Harm: stall

**Found by** `FailoverScenarioTest`, which ran only seed 1 of `FailoverModel`, at 1,300 events a second. That passed by luck, and failed on `bd0b378e` with an election of 625 ms.

**How it showed.** On `0493a935`, seeds 1 to 40 all saved every put, and had no false election, rejection, repeated put or lost lease.
Eight missed a limit of time: seven had a put of over 2 s (at most 2,452 ms), and three an election of over 600 ms (605, 685 and 1,460 ms). Five were traced.

| Seeds | Cause |
|---|---|
| 37, 24 | The follower with the best log was still reading entries that the owner had sent before it froze: for 700 ms in seed 37. Each entry counts as a sign of life, so it refused pre-votes, and its timeout began only then |
| 1, on `3112add9` | The election was won after 407 ms. The busy spare then took 200 ms to read the 23 entries that it lacked, which the first commit needs |
| 27 | Each step of the election waited up to 90 ms for a busy node |
| 37, 6 | The longest put was made over 500 ms before the freeze, and was still waiting then |
| 24, 2 | The longest put was made after the freeze, in a group that the frozen node didn't own |

So the model runs so near its capacity that the longest put mostly measures queues, and five nodes then do the work of six.

**Tried.** A follower refuses pre-votes only while it gets heartbeats, which never queue behind data. That is aimed at seeds 37 and 24, and was not run on them. Seed 1 stayed at 625 ms, so it was not kept.
That seed needs a new owner's first entries to be read ahead of other groups', which was not tried.

**It is rarer now.** No step of an election changed. The queues did: [equally saturated nodes lend nothing](../decisions/fitness.md), a handover makes no copy urgent, and admission narrows sooner. Which of these counts most was not measured.
On `270b6c41` all of 60 seeds meet the limits. The longest put takes 1,083 ms in the mean and 1,662 at most, against 1,392 and 2,139 on 30 seeds just before. The slowest election, of 580 ms, is still near its limit.

**It is not gone.** Those 60 seeds passed by luck. Just before `53f8f063`, and with its change too, seed 42 took 630 ms; the other 53 that were run met the limits. So about one in a hundred misses.
Its trace shows the table's first two causes together. The follower with the best log read the frozen owner's entries for 150 ms, and so stood at 398 ms in place of 287. It then sent the spare 53 entries at 446 ms, which the first commit needed.

**Test.** `FailoverScenarioTest.itAlwaysIs` is expected to fail. `nearlyEveryFailoverInABurstIsQuick` demands that none of 60 seeds loses or repeats anything, and that 57 are quick.
