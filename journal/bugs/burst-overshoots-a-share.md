# A burst took a run far past its share of a small node

Status: fixed

**Found by** the simulator, whose readouts paused between puts when it judged shares.

**How it showed.** Sixteen readouts sent a burst to simulated nodes of 2.5 MiB. A run with a share of 5% took 45% of them with fragments of 8 KB, and 91% with 30 KB, which raised every run's busy signal. A burst of results took 10%.
On three real nodes of 128M, the same share took 9, 26 and 10% with fragments of 30, 200 and 8 KB.

**Cause.** An owner refused new events only once it had heard that the share was used up, which takes a few ticks.

**Fix.** The owners on a node count what they have added to a share in the last tenth of a second, or that is not yet committed (`ShareCredit`). With three copies they may add a third of what is left, measured on each group's smallest node.
Beyond that a group begins one event at a time, and puts off the others, which their clients send again. Results count too, and are then treated as at the share.
The real nodes now stop at 7, 10 and 8%. What is above 5% is the event that each of their 24 groups may begin, which [the promise](../../docs/promises.md) allows.

**Rejected,** on paper. Each group could get an equal part of what is left. But a run's puts come to one group at a time, so on a node of 128M that would hold a share of 30% to a few MB/s.
Having the replicas set the room aside would cost each such put a round of questions.

**Cost.** A node's owners take about a tenth of a second to add a third of what is left of a share. That slows only a run that would fill the rest within a second. Each packet between nodes has two more numbers.

**Tests.** `ShareScenarioTest.aBurstStaysNearItsShare` and `soDoesABurstOfResults`.
