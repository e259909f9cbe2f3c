# Background jobs on its neighbours hide a starved node

Status: fixed

**Found by** an independent tester, a model.

**How it showed.** Three idle nodes had a core each. One lost 80% of its core, was unfit after 0.2 s, and handed its groups over. Then a job of the lowest priority (`chrt -i`) ran beside two of the nodes. The third lost 80% for 6 s, stayed fit and kept its groups.

**Cause.** A node compares itself with its neighbours' [lower bound](../decisions/fitness.md#what-a-node-can-get), which is their idle time plus their loop's use. Such a job leaves no idle time, though it gives way at once. By the formula, a node with a fifth of a core then counts as starved only if its neighbours' loops are over half busy.

**A first attempt.** That bound kept nodes on shared processors from deposing each other. Two better bounds were measured, with one thread beside busy loops on one core. *Won* is its run time, as a share of that and its wait for the core.

| Beside it | Counted as `nice` | Won when nearly idle | Won when busy |
|---|--:|--:|--:|
| One `chrt -i` | None | 0.98 | 1.00 |
| One at nice 19 | All | 1.00 | 0.99 |
| One at nice 1 | All | 0.56 | 0.55 |
| One plain | None | 0.52 | 0.50 |
| Four plain | None | 0.20 | 0.20 |

So adding `nice` time misses the very job that was reported, and overrates a node beside one at nice 1. What an idle loop wins foretold its share well, on Linux 7.3.
It was not adopted. The scheduler before Linux 6.6 favours a thread that wakes, so there idle nodes on shared processors would probably seem well fed, and depose the busy ones. No such kernel was at hand.

**Fix.** The lower bound is gone, and nodes compare their upper ones. The limit fell from 0.55 to 0.4 at the same time. So on such a kernel a busy node is deposed only if it gets under about a third of a core for 1.8 s, while most neighbours are idle. That is still untried there.

**Tests.** `KernelProcessorsTest.aProgramThatGivesWayTakesNothing` and `AssessorTest.aFifthOfACoreIsStarvationBesideMachinesThatCanGetAWholeOne`.
