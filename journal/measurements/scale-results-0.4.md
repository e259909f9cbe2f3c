# Scale as measured up to 0.4.0

These are the results from before late copies, as the manual then gave them. [The account of those runs](scale.md) is apart.

**The full size, 500 machines at 100,000 events/s, has not been run.** Anything said of it here is extrapolated. What has run:

| Cluster | Load | Result |
|---|---|---|
| 153 machines | 18,360 events/s, bursts of 36,720 (3 GB/s): 60% of the detector's load on each node | `ok` |
| 153 machines | 30,600 events/s, bursts of 61,200 (5 GB/s): all of that load | every answer right, but **not lossless** |
| 50 machines of 3 cores | 7,000 events/s, bursts of 14,000: 70% of that load | every answer right and every put saved, but one readout passed its memory by 3%: **not lossless** |
| 12 and 38 machines | all of that load | `ok` |
| 50 machines of 1 core | 11,250 events/s, steady | `ok` |
| 1,000 nodes on 124 machines | 4,000 events/s, and a machine lost | `ok` |
| [500 nodes, 400 readouts and 2,000 workers](#the-full-numbers-on-one-machine) on one machine | 1,000 events/s | `ok` for a minute of small fragments; **not lossless** with `halden`'s own |

The machines were virtual, with 4 AMD EPYC cores and 16 GB unless a section says otherwise. Their network is tunnelled in software,
which takes more CPU than evbuf does, and the same work costs up to three times as much on one as on another. Links were authenticated, without TLS.
Each figure is from one run, made as in [the benchmark's page](../../testing/benchmark.md), with faults applied from outside to an arbitrary
node. The *bare pipeline* is a program that only moves, copies and syncs the same bytes; its waits leave out batching.

## The detector's load

`workloads/halden-153.json` is `halden` cut to 153 nodes, with all 400 readouts: bursts, a farm that starts 40 s late, a node killed
2 s later, a node frozen for 15 s, and paused workers. The 12-node run is the same with 120 readouts. `workloads/halden-38.json` lasts 80 s
and has the farm and the faults at 20, 22 and 42 s. The run at 60% had those times too, lasted 70 s, and followed the full one on the same cluster.

| | 12 nodes | 38 nodes | 153 nodes at 60% | 153 nodes | Target |
|---|---|---|---|---|---|
| Commit; load machines | `a5568e1`; 7 | `d47db3e`; 15 | `8ac1712`; 54 | `8ac1712`; 54 | |
| Verdict | `ok` | `ok` | `ok` | **not lossless** | `ok` at 500 |
| Events, all finished; no violation | 576,000 | 608,000 | 1,346,400 | 7,344,000 | |
| Puts refused or left in doubt | 0 | 0 | 0 | **37,352** of 294 million | 0 |
| Put wait p50 / p99 / max, ms | 31 / 116 / 394 | 24 / 315 / 1,751 | 42 / 165 / 1,524 | 48 / 633 / **5,037** | max under 2,000 |
| Put p99 outside the faults, ms | **112** | **328** | **180** | **721** | 1.5 times the next row |
| The bare pipeline's p99 in a full burst, ms | 31 | 32 | 43 | 43 | |
| Server CPU, ms an event | 2.11 | 2.66 | not sampled | 2.01 | flat within 1.25 |
| Busiest node's CPU over the median | 1.22 | 1.15 | not sampled | **1.55** | 1.5 |
| Busiest node's claim requests over the mean | 1.21 | 1.18 | 1.26 | 1.30 | 2 |
| A claim's age behind the oldest ready event, p99, s | 1.9 | 1.7 | **3.6** | **23** | 2 |
| From the kill to full copies, s | 14 | 12 | 10 | 14 | 60 |
| Leases lost to failover | 0 | 0 | 0 | 0 | 0 |

Bold figures miss their target. The controller's leader used less CPU than the median node. The bare pipeline took 0.66 to 0.91 ms of
CPU an event; its figure for 153 nodes is from 180 machines that included them.

Two things most likely stopped the full load on 153 machines. Today's code has a remedy for each, shown on
[modelled machines](#slow-and-returning-nodes); **it has not been run at that size.**

- **The slowest machines set the limit.** In a burst that was looked into, the median put took under 80 ms, but about six owners took in only 18 to 22 MB/s
  of the 33 that came. The bare pipeline kept up on those machines. Such a node also falls behind in claims, which is the likely cause of the 23 s.
  A first run on 180 machines failed in the same way; the 153 are those without the 27 that looked slowest in it.
- **The frozen node came back to groups that were neighbours in the deck,** and so got a whole round's ranges at once. That fits the stalls of 1 s
  that came every 6 s from 190 s on, and all through the next run.

`workloads/halden-50.json --scale 0.7` ran on 50 machines of 3 cores, with 18 for the load, at commit `f024612`, which has the first remedy only. At the full load's burst
the bare pipeline itself fell seconds behind there.

| | Measured | Target |
|---|---|---|
| Events finished; puts refused; violations; leases lost | all 700,000; 0; 0; 0 | |
| The fullest readout's memory | **103%**; the longest waits were in the first second | 100% |
| Put wait p50 / p99 / max, ms | 42 / 196 / 1,132 | max under 2,000 |
| Put p99 outside the faults; the bare pipeline's in a burst, ms | **221**; 91 | 1.5 times |
| Busiest node's CPU over the median; its claim requests over the mean | 1.27; 1.19 | 1.5; 2 |
| A claim's age behind the oldest ready event, p99 | **3.8 s** | 2 s |
| From the kill to full copies | 12 s | 60 s |

On 38 machines of **2 cores** the full load was not lossless in three runs before 0.3.0: puts waited 4.7 to 6.7 s as the farm started.

## Slow and returning nodes

These are [modelled machines](../../testing/benchmark.md) on one 32-core host. Each pair of builds ran alternately, three times.

    tools/tunnel-bench workloads/halden-10.json --cores 2 --slow 2.6 2 1.6 1.3
    tools/tunnel-bench workloads/return-16.json

| Four of ten nodes slow | 0.3.0 | `2993be1`, with [loans](../../docs/architecture.md) |
|---|---|---|
| Verdict; puts not saved | not lossless; 1,206, 18,229, 19,997 | all `ok`; none |
| Put p99, ms | 2,282, 3,777, 3,703 | 427, 452, 327 |
| Longest put, ms | 5,022 to 5,031 | 1,353, 1,327, 758 |
| A claim's age behind the oldest, p99, s | 8.8, 11.3, 12.5 | 4.5, 2.6, 2.0 |

The comparison flatters the new build: the host kept its cores waiting for 32 to 230 s in the runs of 0.3.0, and 3 to 16 s in the others. On a host that
kept them waiting for 700 s or more a run, neither build was lossless.

| One of 16 nodes back from a 15 s freeze | `f024612` | `670a943`, which [spreads its groups](../../docs/architecture.md) |
|---|---|---|
| Put p99 of the whole run, ms | 468, 229, 286 | 160, 145, 171 |
| Put p99 of the worst second, from 6 s after its return, ms | 1,081, 586, 602 | 212, 176, 215 |

## The full numbers on one machine

    ./evbuf bench workloads/halden.json --scale 0.01

This has all 500 node processes, 400 readouts and 2,000 workers, with their 200,000 links, at a hundredth of the rate. It takes 8 minutes, 90 GB of memory and 64 GB of disk.
It keeps 32 cores busy, so the waits are the shared machine's, and say nothing of separate ones. Single runs:

| | Cut to 60 s and 256-byte fragments | As it is, at `7d0efea` |
|---|---|---|
| The farm, the kill and the freeze | at 15, 22 and 42 s | at 40, 42 and 162 s |
| Verdict | `ok` | **not lossless**: 1.9% of the puts were not saved |
| Events finished | all 60,000 | all 240,000 |
| Wrong answers; leases lost | 0; 0 | 0; 2 |
| Put wait p50 / p99 / max, ms | 90 / 523 / 1,052 | 1,004 / 5,161 / 9,371 |
| From the kill to full copies, s | 12 | 35 |
| Busiest node's claim requests over the mean (target 2) | 1.6 | 1.3 |
| Its CPU over the median (target 1.5) | **2.9** | **1.9** |
| A claim's age behind the oldest, p99, s (target 2) | **13** | **30** |

The second run also reported a fill level that didn't fall after the drain. The likely cause is the benchmark's own warm-up, which did the same in a repeat and is [mended](one-machine.md).
Nodes do so little at this rate that the controller's work, under a fifth of a core, stands out; and each holds so little of the backlog that order can't be kept.

## A thousand nodes

Eight or nine nodes to a machine, each of 256 MiB and run with `-XX:TieredStopAtLevel=1`, at commit `8ac1712`. They had 8,000 groups, and a map of 608 KB.

| | Measured | Target |
|---|---|---|
| `evbuf cluster init`, with the nodes listening | 16 s | 60 s |
| Opening a run, three times; closing it | 0.13 to 0.32 s; 1.0 to 1.3 s | 2 s to open |
| `workloads/thousand.json`, with one machine's 8 nodes killed in a burst | `ok`; longest put 273 ms; full copies in 11 s | survives |
| `workloads/lone-worker.json`: one worker, and 100,000 events spread over the 992 left | `ok`; drained in 4 s | drains |

With fewer workers than nodes, order is loose: claims in those two runs were up to 10 s out of order, on backlogs of 10 s. An idle node
still sends and gets some hundreds of packets a second. On 184 of these cores in all, 1,008 nodes used them up and did not form.

## Claims

50 nodes and their 2,000 workers on one quiet 32-core machine. `storm` is three runs of one seed at `7d0efea`, and `idle-farm` one run at `9ff4717`:

    ./evbuf bench workloads/storm.json
    ./evbuf bench workloads/idle-farm.json

| | Measured | Target |
|---|---|---|
| `storm`: verdict; put wait p50 / p99 / max, ms | all `ok`; 16-17 / 268-297 / 476-773 | `ok` |
| `storm`: busiest node's claim requests over the mean | 1.28, 1.29, 1.35 | 2 |
| `storm`: age behind the oldest ready event, p99 | **2.05**, 1.84, 1.89 s | 2 s |
| `idle-farm`: ready to claimed, p50 / p99 | 5.8 / 13 ms | p99 under 50 ms |
| `idle-farm` with `rate_hz` 1: a node's whole CPU use | 4 to 5% of a core | 5% |

`storm` keeps about 25 of the 32 cores busy while the backlog drains, so it is not lossless on a machine that has other work.

## A node lost with 10 GB

`workloads/deep.json` on five nodes and four load machines, near commit `3fc4312`, was `ok`. Puts waited 10 / 103 / 928 ms (p50 / p99 / max), and no lease
was lost. The four survivors had full copies again in 36 s, against a target of 120, and none had over 990 MB resident.

Claims were 7 s out of order at p99. In an earlier run such errors came from the farm's first seconds, when it asks for 20 s of events at once.

## Ten minutes of data

`workloads/ten-minutes-5.json` on five nodes of 2 cores and 23 GiB, near commit `afab669`, was `ok`. They took 680 events/s for ten minutes with no
worker, which is 408,000 events and 20 GB on each node. The farm then drained that in three minutes, at 2,900 events/s, while the trigger
went on. The longest put took 482 ms. That is 68% of the detector's rate on each node, and what the disks had room for.

## One-core machines

`workloads/steady-50.json`, scaled, on two sets of 50 nodes of one core, whose hosts took up to a third of that core in the first. The bare pipeline ran as long, 20 s,
and counts as lossless if no put waited 2 s. Rates are events/s, each run once.

| Set, commit | evbuf: lossless / not | Bare pipeline: lossless / not | Ratio (target 80%) |
|---|---|---|---|
| Second, `f024612` | 9,000, 10,000 and 11,250 / none higher tried | 12,500 / none higher tried, and its first run, at 11,250, collapsed | 90% |
| First, `7f36a1e` | 8,000 / 10,000 and 11,500 | 11,250 / 12,500 | **71%**; 9,000 was not tried |

No set has taken the bare pipeline to 14,000. In the first set the 50 workers fell behind; with 150 they kept up at both higher rates, but single puts waited 2.1 and 3.1 s.
With 400 readouts in place of 40, 0.2.0 found no lossless rate from 4,800 up, and today's code has not been run on such machines.

## Power cuts

Five nodes took the load of `faults` for 150 s through a power cut of one, an 8 s partition of two from three, a power cut of all within 2 s,
and a machine destroyed and replaced. Puts were refused while majorities were gone. There was no violation, and no lease was lost.
