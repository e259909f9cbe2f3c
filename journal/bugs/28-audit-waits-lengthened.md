# 28. The audit's waits were lengthened after two faults failed

Status: fixed

**Found by** an audit of the known limits, by a model. The checker, a model that wrote none of the changes, judged them.

**How it showed.** It didn't. [Two commits](../measurements/audit.md#waits-that-the-farm-decides) gave `DESTROY_WHEN_FULL` and `KILL_IN_CLOSE` more time, and nobody had checked them.

**The old waits on today's nodes.** Five nodes, on four cores that simulations shared:

| Run | Result |
|---|---|
| `DESTROY_WHEN_FULL`, 128M | Passed: all copies in 45 s |
| `KILL_IN_CLOSE`, and then the audit's end | Failed. The farm finished all 50,000 events of the closed run in the 90 s, and 72 later ones were left |
| `KILL_IN_CLOSE`, and then `DESTROY_WHEN_FULL` | Failed, with 31 MB left to fetch. The lone filter was still among the small events that had gathered meanwhile |
| `DESTROY_WHEN_FULL`, 512M, twice | Failed, with 119 and 271 MB left, after 270 and 153 MB had been fetched. Every node that lacked copies was full |

By their last reports, all failed on the pace of the audit's own filters, which take a few events at a time and wait for each delete. No promise sets that pace.
With today's waits and the cores to itself, the run on 512M passed, with all copies in 111 s.

| Commit | Verdict |
|---|---|
| `7bd185f2`, 90 s for each 128M | The old test was wrong above 128M. As strict at 128M, the default. On larger nodes a repair may also pause for longer unseen |
| `7bd185f2`, the buffer is first emptied | The old test was wrong: only finished events free room, and small ones free little. `52e8c61c` bounds the emptying |
| `c1702345`, the backlog is finished first | The old wait was wrong, but the change was **weaker**: no fault met the backlog any more |

**Fix.** After `KILL_IN_CLOSE` a node is now killed, wiped, frozen or cut off while those events stand, under the bound on stalls. Only then are they finished.

**Test.** `testing/audit/run --nodes 5 --faults KILL_IN_CLOSE`.
