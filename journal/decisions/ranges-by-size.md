# Ranges by the size of events

**Problem.** `workloads/large.json` has events of 15 MB, so a range of 64 is 1 GB. For 0.64 s of a burst, all its 1.5 GB/s go to one node. The slowest puts spent
nearly all their time in their clients, before they were sent. With events of 5 KB a range of 64 is instead [too many messages](small-fragments.md).

## Options

| | |
|---|---|
| The first put fixes the width | Something must decide, so an open run would need the controller, or one group for all. The first put may come from the lightest readout |
| A new width from some future event on | Every group must promise to begin nothing beyond it, and waits if the coordinator then dies. Ordinals, rulings and gaps would all need pieces |
| A range's home scatters it over other groups | Each event would need two groups, and each scan all |
| **The size of earlier runs' events** | Built. Placement stays fixed when the run opens, as with the spacing |

Owners report the size of their newest events, and the controller keeps a sum for each run. So **the first run of a new size gets no help**, unless it is given a width.
The benchmark's warm-up is such an earlier run.

A calibration with large events may come just before a physics run. So a width changes only as far as both the last run and the mean of all call for.
A cluster that has seen only large events still gives its first run of small ones narrow ranges. `run open` says so.

## Figures

Single runs on 32 cores, with files in memory. The first two were cut to 28 s, had an older build, and the second a disturbed host.

| Width | Put p99, ms | Slowest | Refused puts |
|--:|--:|--:|--:|
| 64 | 1,755 | 2,275 | 1,216 |
| 8 | 588 | 977 | 50 |
| 2 | 98 | 340 | 80 |

Width 8 was a cap, meant to bound the cost of a wrong guess. It went, so that a backlog fills the nodes more evenly, but that didn't end the refusals.

## The workload is still not `ok`

All 80 were refused in the sixth second, as the farm starts, and none in the later burst with its kill. By then about 510 events are held. Their three copies are 89% of the nodes' files.
Entries of 1.5 MB leave about 6% of each segment unused, and reserves take about 5%. So by this arithmetic the buffer is full; the fill itself was not recorded.

Runs cut to 8 s, without the kill, bear that out (`31287c90`, 32 cores, files in memory):

| Capacity | Refused puts |
|--:|--:|
| 4096M | 50; 50 |
| 4200M | 0; 0 |
| 4300M | 0 |

With the farm 2 s later, 4096M saved 524 events. So 2.5% more room is enough. Smaller reserves would give that, but they protect data.

The unused ends could be won back without splitting a record. A segment's last record could run on into the next slot if that is free, which would then begin later.
Replay must then search for a segment's first batch, writers must prefer neighbouring slots, and the reserves must count shortened segments. It has not been built.

## The rules of 0.12.0

Some have changed since. [The manual](../../docs/README.md) and the code have today's.

A run's range width follows the size of the events in earlier runs with as many subdetectors. A range gets at most 32 MiB, and up to eight times the usual events while it is under 4 MiB.
The width changes only as far as both the last such run and the mean of all call for, and `run open` says when it does.

