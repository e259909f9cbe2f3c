# Results on separate machines, before 0.12.0

**Sixty two-core nodes take their share of the detector's load without losing a put,** through bursts, a kill and a freeze.
On the full 500, no answer was wrong, but 8 puts in 100,000 were not saved.

The machines were virtual: nodes had 2 cores, and the load 4. Their network is tunnelled in software, which takes more CPU than evbuf
does, and their speeds differ by a factor of two or more. No slow machine was left out. All runs had default settings and TLS, and were made with
[`tools/farm`](../../testing/benchmark.md#many-machines). Their nodes also logged one line a second. None had a violation or lost a lease.

## The detector's load

`halden-60` has all 400 readouts, and gives each of 60 nodes 200 events/s, twice that in bursts. It lasts 80 s. The farm starts at 20 s, a node is
killed at 22 s, and another is frozen from 42 to 57 s. These runs are of `83b067a`, with 22 machines for the load.

| | Three runs | `--scale 1.25` | Target |
|---|---|---|---|
| Verdict | `ok` | `ok` | `ok` |
| Put wait p99, ms | 366 to 376 | 451 | |
| Longest put, ms | 753 to 937 | 1,018 | 1,500 |
| Longest outside the faults, ms | 557 to 754 | 983 | 1,000 |
| The backlog's drain over the input | 1.68 to 1.74 | **1.54** | 1.6 |
| A claim's age behind the oldest ready event, p99, s | **3.4 to 4.2** | **3.8** | 3 |
| Server CPU, ms an event | **1.43 to 1.47** | 1.35 | 1.4 |
| The median node's whole machine, cores | 0.78 to 0.81 | 0.90 | |
| Busiest node's claim requests over the mean | 1.17 to 1.30 | 1.27 | 2 |
| From a node's loss to full copies, s | 12 to 13 | 14 | 60 |

Bold figures miss their target. The *bare pipeline* only moves and syncs two copies of the bytes, without TLS. On the same machines it held the burst
of `--scale 1.25` for 10 s, at 0.42 ms an event and 1.13 cores. Its put p99 was 199 ms, and its longest put 1,446.

## Starved nodes

`starved-30` gives 30 nodes their share of that load, with its kill and freeze. Seven nodes also lose 80% of both cores for 9 s of every 20.
`starved-only-30` has only the thefts. These runs are of `e0965f04`, with seeds 1 to 3.

| | `starved-only-30` | `starved-30` | `halden-30` at `--scale 1.75`, two runs |
|---|---|---|---|
| Runs that were `ok` | 3 | **2** | **0** |
| Puts not saved | 0 | 0 | 0 and **14,119** of 34 million |
| Put wait p99, ms | 366 to 406 | 438 to 547 | 1,375 and 1,362 |
| Longest put, ms; the limit is 2,000 | 1,238 to 1,370 | 1,660, 1,850 and **2,043** | **4,420 and 5,041** |

[The journal](thirty-starved-machines.md) has every run, and what the slow puts waited for.

## Failover

`failovers-30` freezes the busiest of 30 nodes in each of six bursts. These runs are of `1d5976a`, and all were `ok`. None had a false election.

| | Three runs | With kills instead, one run | Target |
|---|---|---|---|
| Until a group serves: a fault's median, ms | 281 to 408 | 176 to 230 | |
| A fault's last group, ms | 361 to 949; over 600 in 4 of 18 | 287 to 360 | 1,000 |
| Longest put, ms | 1,174, 1,202 and **1,706** | **1,757** | 1,500 |
| Longest outside the faults, ms | 524, 770 and **1,202** | **1,757** | 1,000 |
| A turn of the loop at p99.9, ms of CPU | 9 to **10** | **10** | under 10 |

The 1,202 ms were on a node whose host took a core, and the 1,757 on such a readout.

When all 30 were killed and restarted under half the load, puts were normal **13.3 s** after the last one listened. The target is 10 s.

## Other loads and faults

Each was `ok` in one run, at `9917a06` on 30 nodes or near `ea25f7a` on 60.

| Workload | Longest put, ms | Server CPU, ms an event |
|---|---|---|
| `sparse-30`: event numbers 400 apart | 506 | 1.74 |
| `single-30`: 1,200 workers that take one event at a time | 1,390 | 2.08 |
| `halden-60` with `slow_disk`, `isolate` and `slow_cpu`, each for 10 s of a burst | 1,241 | 1.62 |
| `halden-60` with 2,000 workers of four slots, and one node held to half a core | 1,376 | 1.93 |

## The full size

`halden` ran once on 500 nodes, at `83b067a`, with 230 machines for the load. It brings 100,000 events/s for 240 s, and twice that in bursts.
All 24 million events were finished, but the run was **not lossless**.

| | Measured | Target |
|---|---|---|
| Puts refused, and left in doubt, of 960 million | **13,833 and 61,367** | 0 |
| Put wait p50 / p99 / max, ms | 184 / 643 / **5,040** | max 2,000 |
| Server CPU, ms an event | 1.52 | 1.15 times that on 60 nodes |
| Busiest node's claim requests over the mean | 1.32 | 2 |
| From a node's loss to full copies, s | 30 | 60 |
| The backlog's drain over the input | 1.40 | |

![Rate, wait and backlog on 500 nodes](scale-timeline.svg)

The slowest puts were on one node that couldn't hand its groups over. [The journal](five-hundred-nodes.md) has that cause and two more.
Those three are mended, but explain only the worst puts, and no later commit has run at this size. [Earlier versions](scale-results-0.5.md) ran with real power cuts, and [on 1,000 nodes](scale-results-0.4.md).

On 340 nodes, in [one run of 0.11.0](full-size.md), the same load saturated the machines and **11% of the puts were refused**. Its records were not checked.
