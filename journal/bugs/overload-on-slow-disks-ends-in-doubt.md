# Where a commit takes a second, an overload leaves many puts in doubt

Status: open

Harm: stall

Meanwhile: obey the busy signal, or let writers resend, as they do by default.

**Found by** a tester, a model, on real processes.

**How it shows.** Two clients each offer 40 events a second, of eight fragments of 200 KB, to three nodes whose syncs take 300 ms. A commit then takes about a second. There is no fault, and they ignore the busy signal.
Each row is one run of 20 s, on two cores of a crowded host.

| | `SAVED` | `FULL` | `UNKNOWN` |
|---|--:|--:|--:|
| 0.16.0 | 5,238 | 7,436 | 1,998 |
| With the intake | 4,000 | 8,806 | 1,794 |
| The same again | 3,806 | 8,813 | 2,005 |
| Refusing a waiting put that has under 1.5 commits left | 3,777 | 9,372 | 1,427 |

With syncs of 100 ms and 90 events a second, only 46 puts ended in doubt, but 10,248 were saved, and 12,725 on 0.16.0.
Eight Python writers, on disks that were slower still, lost nothing. They saved 13.5 MB/s, and 18.6 MB/s on 0.16.0.

**It can stop saving.** A later tester had eight readouts offer fragments of 2 to 40 KB, without resending. Syncs took 150 to 300 ms, and each write 60 ms. Each row is one run of about 20 s, and the last two shared four cores. No answer was wrong.

| | Events/s | Saved in 2 s, at best | And at worst | `UNKNOWN` |
|---|--:|--:|--:|--:|
| 0.17.0, with its wider windows | 1,500 | 6,616 | Under 200 for 12 s | 28% |
| 0.17.0 | 600 | 8,891 | None | 33% |
| 0.16.0 | 1,500 | 6,146 | Under 400 for 6 s | 18% |

**Cause,** in part. `Admission` let a waiting put into the log until 90% of its time was spent, however long a commit took. It now allows for the commit, but that ends only some of the doubt.
The puts in doubt that were traced had been sent 2 to 4.7 s before their deadline. Why they stayed unanswered so long, and why fewer are saved than on 0.16.0, is not known.
The windows also widened for a disk whose writes were the limit, as they do for slow syncs, so the log took seconds of work. At 1,500 events/s, two runs each saved 21,000 and 33,000 fragments; without widening 41,000 and 47,000; and on 0.16.0, 54,000 and 51,000.
They now go by the sync's own time. **That run was not repeated:** a simpler load with slow writes overloaded no build.

**Tests.** `OverloadScenarioTest.onSlowDisksLeavesNoPutInDoubt`, which is expected to fail. `AdmissionTest.aWaitingPutIsRefusedOnceACommitWouldOutlastItsDeadline` has the part that is mended.
