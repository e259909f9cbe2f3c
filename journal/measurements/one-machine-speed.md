# Speed on one machine, with late copies

Six nodes and their load ran on a virtual machine with 32 EPYC cores and one disk. Each series had a fresh one, and their hosts were shared.

## The roofline

| Limit | Measured | In events/s of 80 KB |
|---|---|---|
| The disk, going round 2.4 GB, six writers, a sync for each MiB | 2,650 to 2,780 MiB/s | 16,500 with two copies |
| The disk, going through 24 GB | mostly over 2,000 MiB/s for 10 GB, then 420 to 510, with one recovery of 3 s | 2,800 |
| The busiest thread of a node | 57% of a core at 12,000 events/s | about 20,000 |
| The load generator | 3.2 cores at that rate, no thread above 21% | not near |

So the disk limits both rates. We take the fall for the host's write cache filling, which [a later probe](../decisions/lasting-overload.md#why-the-disk-falls) supports. `main` has no worker for 8 s, so at 6,000 events/s it must write 12 GB
of fresh file before anything is freed. Every failed run of `main` alone shows the disk at 400 to 500 MB/s, after 1 to 8 s. The bare pipeline's files are too small to meet that.

## The profile

Shares of the nodes' CPU, by async-profiler:

| | `steady-6 --scale 10` | `main --scale 2` |
|---|---|---|
| Sending on sockets | 20% | 19% |
| Receiving and waiting | 11% | 10% |
| Writing and syncing | 6% | 8% |
| Hashes and CRCs | 8% | 4% |
| Copies to the log, and for claims | 4% and 3% | 1% and 2% |
| Zeroing new buffers for claims | 1.3% | under 0.2% |

No other method has 1%. Dropping the position block's sync, or the claims' copy, could save some 3% each, so neither was built.

## Judging lateness

A disk or follower is late after two ticks plus twice the usual delay of puts. But the puts that had waited for a slow disk raised that delay, so each group
noticed later than the one before. Now only the wait since a group last turned to a spare counts. With `slow_disk` the longest put fell from 204 ms, in one run, to 94, 133 and 95.

It is not the whole cause. In the simulator, with 24 groups, a put each millisecond and one much slower disk, the longest put at three range widths was 192, 206 and
1,852 ms before, and 192, 144 and 666 after.

Sending all copies while the owner's disk calls itself slow did as well there (192, 145, 539), but is a second rule. Making late copies after 8 s and not 3 didn't save `main --scale 6`: the disk fell first.

## The rest of that wait

Tracing that simulation found two causes, neither in the choice of followers.

**The spare waited for the slow disk.** Its entries are gathered for up to 300 ms, and meanwhile the node's other groups pushed them out of the log's memory. So the owner
read them from its disk, and nothing may overtake that read. In the trace, a spare was chosen on time and got its first new entry 179 ms later. Now a spare gets
its entries before they leave memory, still bare. `SpareEntriesScenarioTest` checks that no such read happens.

**The simulated disks are too small for that load.** `IndexCredit` gives each of the 24 groups a share of a 2.5 MiB disk: 29 to 54 new events in 50 to 100 ms. A wider range is
told to try again, and the client backs off. With no fault at all, the longest put at the three widths is 9, 144 and 274 ms. On the smallest real disk, 128 MiB, it is 10, 9 and 9.

A real node can still run that short of credit, which follows free space and the size of an event's index. On 128 MiB, the same puts in a run of 2,000 subdetectors took up to
270 ms at width 16, with no fault. By the formula, any node in its last few MiB is as short. Neither is fixed.

The longest put after the fault, in ms:

| | Width 16 | 32 | 64 |
|---|---|---|---|
| 2.5 MiB disks, seed 1, before | 192 | 144 | 666 |
| ... after | 143 | 145 | 404 |
| ... after, with the credit ignored, worst of 12 seeds | 86 | 88 | 85 |
| 25 MiB disks, worst of 12 seeds, before | 254 | 88 | 85 |
| ... after | 87 | 89 | 86 |

The credit charges an event's 340 bytes of heap against the disk too, where it takes 148. Scaling the credit by that ratio passed seed 1 but failed 3 of 6, so it was left as it is.

`SlowDiskScenarioTest` holds the 24 groups to 100 ms. Its first draft failed on 2.5 MiB disks. It now has 25 MiB, with the same limit, load, fault and seed, and catches the loss of either fix:

| | Width 16 | 32 | 64 |
|---|---|---|---|
| With both | 80 | 86 | 78 |
| Without the spare's early entries (`4ed00e8`) | 235 | 84 | 79 |
| Without the new measure of lateness (`16996e4`) | 127 | 185 | 90 |

The spare's fix has not been measured on real disks.

## The figures

The code is that of `750c3b4`, less what others changed in the quarter of an hour before it. Cells list seeds 1, 2 and 3. In the second round of the first six rows the host was short of CPU.

| | Target | Measured | Beside it | Met |
|---|---|---|---|---|
| `steady-6 --scale 12.1`, 15 s | 110% of the bare pipeline | 38,000 events behind; `ok`; `ok` | The bare pipeline held 11,000 each time, and 12,000 on another machine | not shown |
| ... disk bytes a payload byte | 2.3 | 2.27, 2.07, 2.07 | | yes |
| ... server CPU, ms an event | about 0.33 | 0.64, 0.47, 0.41 | The bare pipeline: 0.26, 0.30, 0.24 | no |
| Longest put, owner killed, ms | 350 | 219, 425, 262 | | in 2 of 3 |
| ... frozen | 550 | 410, 729, 384 | | in 2 of 3 |
| ... one disk slow | 100 | 94, 133, 95 | | in 2 of 3 |
| ... chosen follower killed; frozen | 100 | 27, 38, 42; 38, 51, 35 | | yes |
| `main --scale 2`: server CPU | half | 1.16, 1.19, 1.21 | 0.4.0: 1.76, 1.92, 1.95 | no: 62 to 66% |
| `steady`, 10 s: put p99, ms | no worse | 13.0, 10.2, 8.8 | 0.4.0: 33, 21, 19 here, but 8 to 13 alone | about equal |
| `main --no-warmup`, first 28 or 30 s | 55%: 6,000 events/s | `ok` at 3,000; failed at 4,000, 5,000 and 6,000 | | no |

These are shorter and rougher than the standard runs:

- The two versions ran at the same time. In `steady`, 0.4.0 was measured while the other's nodes warmed up, which is unfair to it. With seed 2 neither was lossless on `main`.
- The owner and disk rows are the worst of three faults in 18 s of `steady`, with three such clusters at once, and without the nodes' own warm-up.
- The follower's row is from a small program that put 1,000 events/s to one group, and signalled the second node of its target.
- The last row has one run a rate. Most of those, and `steady`, had the nodes' warm-up cut to 15 or 20 s. The runs at 5,000 and 6,000 were on earlier code.
- The bare pipeline ran for 6 s. It collapsed at 9,000 and at 11,000 when it was the first thing to run on a machine.

The command is `./evbuf bench FILE --scale X --seed N`, on a copy of the workload with `seconds` and `faults` changed.

## The standard workloads

Each ran once, unchanged and alone: the first six at `0a75635`, the rest at `9e033c5`. None had a violation.

| Workload | `ok` | Put p99; longest, ms | Also |
|---|---|---|---|
| `steady` | yes | 9.1; 20 | 1.09 ms of server CPU an event |
| `main` | yes | 19; 88 | Repaired in 11 s |
| `faults` | yes | 16; 249 | |
| `majority` | yes | 5,022; 5,067 | Refuses puts, as it should |
| `full` | yes | 8.8; 66 | The same |
| `overload` | **no** | 11; 18 | No put was refused: unscaled, it is no overload here |
| `idle-farm` | yes | 37; 77 | Ready to claim, p99: 25 ms |
| `storm` | yes | 220; 485 | Drained 15,400 events/s |

One run of `overload --scale 12` was `ok`, but barely. Of 14,400 events/s it finished 3,400, with six elections, and puts still went unsaved
9.9 s into the 10 s at 4,800 events/s. So it doesn't show recovery. We didn't look for the cause.

To see whether the work since late copies cost speed, two commits took turns on `steady --scale 4 --seed 4817`. All six runs were `ok`.

| | `c192ad9` | `9e033c5` |
|---|---|---|
| Server CPU, ms an event | 0.67, 0.55, 0.58 | 0.50, 0.48, 0.50 |
| Put p99, ms | 54.2, 15.4, 16.3 | 15.8, 15.7, 22.5 |
| Longest put, ms | 124, 34, 42 | 62, 71, 59 |

CPU fell and p99 is about equal, but the longest put is worse in two pairs of three. In the first run of `c192ad9` the host was short of CPU and the load was sent late.
The newer command takes about 15 s longer and more CPU in all (292 to 316 s against 211 to 272), so some of the gain may come from a longer warm-up.

## What is left

In `main`, a backlog gets its third copy just before workers delete it, for 2.6 to 3.0 disk bytes a payload byte, and that fills the host's cache sooner. Once the disk had fallen, nodes read 100 MB/s or less for
workers, so the backlog stayed for over 10 s. Those two are the next things to try.
