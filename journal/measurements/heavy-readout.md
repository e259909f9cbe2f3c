# Small fragments: the heaviest readout falls behind

**Question.** Are the stock workloads still `ok`, and why [is `small` not](../decisions/starved-compilers.md#small-fragments)?

**`small` is a regression since 0.16.0. [Its causes are traced](#the-causes), and it is still not `ok`:** on a quiet host it now saves every put, but the longest takes 2.09 s, where 2 s is allowed. No report has a violation.

All ran once, on virtual machines with 32 AMD EPYC cores and Java 17, a fresh one for each series.

## The stock workloads

At `95634b63`, side by side on cores of their own. `full` and `faults` were on a disk, and the others in memory.

| | Cores | Verdict | Put p99 and longest, ms | Nodes' CPU, ms an event |
|---|--:|---|--:|--:|
| `main` | 6 | `ok` | 81; 259 | 2.4 |
| `types` | 6 | `ok` | 73; 256 | 2.3 |
| `full` | 4 | `ok` | 405; 992 | 5.1 |
| `faults` | 6 | `ok` | 81; 473 | 6.1 |
| `./evbuf demo` | 10 | `ok` | Longest 167 | |
| `large` | 10 | 220 `FULL`, as the first burst ends and the farm starts, [as before](one-host-targets.md#the-stock-workloads-once-each) | 923; 1,156 | 77 |

With so few cores, these costs can't be compared with those of a whole machine. `main` and `steady` were not run in turn with 0.16.0.

## Every run of `small`

It has 64 million puts. Runs with one letter ran at the same time. Those of B had a profiler.

| | Build | Cores | `FULL` | `NO_MAJORITY` | In doubt | Longest put, s | Nodes' CPU, ms an event | The cores' wait for their host, s |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| A | `95634b63`, beside `faults` | 26 | 1,649,393 | 11,944 | 7,387 | 5.2 | 0.174 | 40, with the runs above |
| B | **0.16.0, which was `ok`** | 16 | 0 | 0 | 0 | 1.1 | 0.117 | 18 |
| B | `11ed43d6` | 16 | 3,018,420 | 512 | 2,632 | 5.3 | 0.166 | |
| C | A link keeps its place (`4f1fa878`) | 16 | 22,800,359 | 1,616,489 | 146,881 | 6.9 | 0.142 | 17 |
| C | That, and claims yield sooner (`767b16d1`) | 16 | 21,242,966 | 2,100,711 | 193,728 | 7.1 | 0.151 | |
| D | First forms of E's two (`b44894d8`, `547b3923`) | 16 | Both stopped after 6 s | | | | | 1,987 |
| E | Only a busy node counts what it is owed (`a662612c`) | 16 | 43,803,762 | 3,643,915 | 129,439 | 8.0 | 0.086 | 34 |
| E | That, and a link keeps its place (`d1e6cec6`) | 16 | 44,040,301 | 6,529,982 | 123,787 | 8.8 | 0.075 | |
| F | **`4ecc8a8d`, alone** | 32 | 39,763 | 2,469 | 7,463 | 5.1 | 0.134 | 4 |

D says nothing, as its host took most of its time. C and E had no unchanged build beside them, and E had up to 0.6 cores stolen in its first burst. So they show no gain, but don't prove that the trials do harm.

## What the runs show

**One readout falls behind first.** Subdetector 0 has about six times the mean size. In A's first burst the median put took 0.4 s and the longest 4.3 s, and then 14,010 puts were unsaved in 14,010 events.
Whole events were shed only two seconds later. F's slowest put was that readout's too, and had waited 4.6 s in its client. In B's first burst the longest put was 3.4 s, against 1.1 s in 0.16.0.

**So `FULL` follows the waits, which points at shedding and deadlines.** Memory is unlikely: in B the heaps ended at 1.8 GB of 2 in both builds. Refusals were not counted by reason.

**Claims yield late.** In F the workers finished 34,000 events a second while the median put took 0.6 s, and 27,000 at 0.9 s. In 0.16.0 they fell to 9,000 at 0.3 s.

**The deciding thread has more to do.** By async-profiler, in B:

| % of the deciding threads | 0.16.0 | `11ed43d6` |
|---|--:|--:|
| `Shedder.judge`, which looks up every row's event | None | 9.1 |
| Late copies and repairs (`PayloadRepair.onHave`) | 2.0 | 6.3 |
| Fingerprints | 3.1 | 5.0 |

Part of that rise may be the overload's result. The code was optimised in both: under 3% of the samples were in the quick compiler's code or the interpreter.

**Once shedding begins, it can outlast its cause.** In C and E nearly every put was refused for 6 to 15 s after the first burst, at a third of its rate. In E's second burst the deciding threads ran a third of the time,
puts spent 99% of their wait in the readouts, and the load took 5.9 cores. The clients are probably the limit then. They were not profiled.

## The trials

| Trial | The reasoning |
|---|---|
| A link with puts keeps its place for 16 reads, in the scheduler and the I/O threads | Each link gets as many bytes a round, whatever its credit. So a saturated node should starve the heaviest. This was read from the code, and not measured |
| Claims' window shrinks with the fourth power of the load | Small events fill a third of the window at most, so it binds only from about 0.5 s |
| A calm node skips the puts that have arrived in `Shedder.judge` | That is the largest new cost in a burst |

None was kept then.

## The causes

A throwaway patch printed each node's state once a second.

**One survivor got 14 of the 32 groups,** in the one run whose busiest node was traced. Its deciding thread then ran 95% of the time, and saved 0.7 to 1.1 million of the 1.4 million fragments that it was offered a second.
0.16.0 lends groups for load, which is presumably why it is `ok`. The follower that gets the entries wins a dead owner's group, and all of a node's groups choose theirs by the same figures. That this made the split is inferred from the code.

**That node left its deficit to the heaviest readout.** It read 4,000 to 7,000 of that one's 35,000 fragments a second, and 60% of the others'. Credit was not the limit: it had about 4 MB, and its puts lay 0.8 s in their socket. Each link got one read in a round.

| Second | Heaviest: ms in its client; in the socket | The others | Load, ms | Claims, MB |
|--:|--:|--:|--:|--:|
| 1 | 42; 242 | 69; 110 | 255 | 91 |
| 2 | 471; 770 | 216; 263 | 360 | 54 |
| 3 | 1,196; 795 | 607; 229 | 707 | 13 |
| 5 | 2,784; 1,087 | 1,311; 209 | 1,788 | 1 |

**Shedding small fragments is dear.** These are of three nodes and their load on four crowded cores, at 0.3 to 0.35 of the rate. After the burst a node got no put for up to 6 s, and shed every event.

- Lists took 36% of the nodes' own threads, and looking up shed events 20%. Those are now kept by bucket, and `Shedder.judge` looks an event up once in place of three times. In one run puts then came again 4 s after the burst, where four earlier runs took 7 to 10 s.
- The benchmark's own log of late puts took 27% of the clients' threads, under one lock for the process. It now has a part for each thread. Alone that ended no collapse.
- What the readouts had given up stayed owed. Ending that at the deadline (`70a74bafa`) did not end the idling in two runs, so [**a node can still idle while it sheds**](../bugs/node-idles-while-it-sheds.md).

## Runs on 32 cores, alone

One run a row. The first four end at 29 s, and all but the first have the cheaper lookups, the benchmark's change and `70a74bafa`'s deadline. In all, claims still yielded at 700 ms.

| Build | Refused | In doubt | Longest put, s | The cores' wait for their host, s |
|---|--:|--:|--:|--:|
| 0.16.0, which was `ok` | 0 | 0 | 0.93 | 55 |
| One read for each link | 20,047 | 0 | 4.98 | 6 |
| And claims' window halved, shrinking with the load's square | 2,401 | 313 | 5.02 | 13 |
| And a link keeps its place for 16 reads | 0 | 0 | 2.53 | 9 |
| **As `f2259b5e9`:** the place, and 40 ms of preference for a follower in place of 10; claims unchanged | 0 | 0 | 2.09 | 2 |
| The same | 174,364 | 20,134 | 5.08 | 371 |
| The same, stopped before its report | Unknown | Unknown | 5.1 | 102 |

Eight runs on 16 cores each, on a host that withheld 500 to 900 s from each pair, all collapsed whatever their switches, and say nothing.

**What was kept is less than what was measured.** A link keeps its place only in the I/O threads' line, which `ReadOrderTest` checks, but which was not measured by itself. In the scheduler too, it took `OverloadScenarioTest.withAReadoutThatDies` to 833 events a second, under the 850 that it then asked.
The wider preference (`24dcfa276`) was dropped, as no run showed its effect on the split. Three scenarios failed with it, the place and the deadline together, and passed with either of the first two alone.

The next step is [an even split of a dead node's groups](../bugs/dead-nodes-groups-split-unevenly.md). Eleven for each is about what these nodes carry.

## `large`

It was not mended. [By arithmetic](../decisions/ranges-by-size.md#the-workload-is-still-not-ok) it needs 2.5% more room, and segments' unused ends waste 6%. A run of 8 s beside 0.16.0 failed in both builds on a host that withheld 817 s, so whether 0.16.0 is `ok` is still unknown.
