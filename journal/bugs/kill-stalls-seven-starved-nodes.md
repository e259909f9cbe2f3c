# A kill stalled the puts of seven starved nodes for 14 s

Status: fixed

**Found by** an independent tester, a model, at `777df04b`:

    testing/audit/run --farm-features --seeds 83 --nodes 7 --stand-ins --faults KILL_ONE,KILL_ALL,PAUSE,FILL,STOP_GROUPS

**How it showed.** One node was killed 40 s after all had been. Puts went unserved for 13.8 s, where 5 are allowed. Nothing was lost. An earlier run of that seed had no stall, and nor had a later one with 32 cores.

**What its logs show.** Eleven JVMs shared four cores, on a machine of 32 with a load of over 60. Syncs took 170 to 290 ms, and a round of votes 250 to 850 ms. The audit's puts have a deadline of 1 s.
No group was stopped: the dead node's two had new owners within 2 s, and in the midst of the stall a run closed, which takes a commit in every group. The stall ended as the last replica was rebuilt.

**Likely cause: rulings come late.** While a member is down, its groups' new ranges go to their stand-ins. That takes the referee's commit, then the stand-in's, and then the put's own. On such nodes that is over 1 s, unless the range was ruled beforehand. It isn't in two cases:

- Rulings are sought a fixed time ahead (`RunPaces.LEAD_MS`), however long they take. That was 1 s, and is 0.6 s since 0.13.0.
- The audit's probe puts to two rounds of new ranges at once, and repeats that until all are saved. No pace foretells such a jump.

The simulator shows both, on seven nodes with 25 events a second and that deadline. The real run kept no record of its puts' stages, so this is a match and no proof.
These are the puts that were made from 2 to 24 s after a kill, and not acknowledged, in one run each. Without the probe 550 were made. All but the last column are of 0.12.0:

| Round trip between nodes | Slowest sync | Probe | No stand-ins | Stand-ins | Sought 2 s ahead | 3 s ahead | 0.13.0 (`de189f29`) |
|--:|--:|---|--:|--:|--:|--:|--:|
| 40 ms | 100 ms | No | 0 | 0 | 0 | 0 | 0 |
| 80 ms | 120 ms | No | 0 | 49 | 0 | 0 | 112 |
| 120 ms | 100 ms | No | 0 | 121 | 4 | 0 | 164 |
| 40 ms | 100 ms | Yes | 0 | 44 | 33 | 33 | 5 |
| 80 ms | 120 ms | Yes | 10 | 323 | 272 | 287 | 282 |

**Fix.** The lead is three times the longest recent ruling, and 0.6 s at least (`RulingLead`). Each slot asks as far ahead as its own series goes in that time. A home that only lacks a member keeps the ranges for which a put already waits.

| Longest stall after the kill, s | No stand-ins | Before | With the lead | And waiting ranges stay |
|---|--:|--:|--:|--:|
| Steady | 1.1 to 2.5 | 20 | 1.1 to 2.5 | 2.5 |
| Bursts | 1.0 to 2.0 | 20 | 2.9 | 2.5 |
| Bursts that jump | Not run | Not run | 18 | 1.9 |

**A wrong guess** was that no pace foretells the probe's bursts. They repeat, and it was the cap of two rounds ahead that missed them.

**Cost.** On slow nodes a home that stops strands up to 6 s of its ranges. A range that no pace foretells still costs a ruling before its put, kill or no kill.

**Tests.** `LateRulingsScenarioTest`. The audit's own run was not repeated, as it had failed only once.
