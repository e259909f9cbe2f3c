# Depth, on a quiet machine

**The question.** The first checked run of `depth-7` lost puts, and a restart took over 5 s. Both had four cores of a crowded host. Was that the product, or the machine?

Unless a row says otherwise, these runs had a virtual machine of 32 cores (AMD EPYC) to themselves, and were made before the two changes below. Each was made once.

## A node's death

The files were in memory, since seven nodes of 14 GB don't fit on that machine's disk. So these say nothing of a repair that the disk limits.

| | `depth-7-quick` | `depth-10gb` |
|---|---|---|
| A node held, by the events that were put | 410,000 events of 16-byte fragments | 125,000 events of 2 KB fragments, or 10 GB |
| Workers' slots, all in use | 30,000 | 18,000 |
| Verdict | `ok` | `ok` |
| Put wait p50 / p99 / max, ms | 11 / 77 / 173 | 15 / 50 / 226 |
| Longest turn, ms of CPU | 40 | 30 |
| From the kill to full copies, s | 17 | 16 |
| Leases lost, and false elections | 0 | 0 |
| The backlog's drain, events/s | 20,156 | 5,702 |
| The largest node's resident memory, MiB | **2,349** | **1,738** |

There was no slow put to trace. The farm drained during the repair, so less than 10 GB was copied.
These nodes had four cores each, for which a node takes I/O threads, and a larger ring and young generation. The first also took 17 times a full-size node's rate while it filled. The bound of 1.5 GB is not for such nodes.

`drain-3` had four cores and the virtual disk, on which another cluster prepared its files at first. It was `ok`, drained 6,249 events/s or 10 times its input, and had no put over 206 ms. A node had 805 MiB, and read 2.5 GB with direct I/O. The disk's host may have cached it.

## A restart

`tools/full-node`, as committed, served 3.7, 3.9 and 3.8 s after each start, with no put over 0.9 s. A limit on the run's time ended it at its 240th second, before its last lines.

So the 5 s hold there with no change. They don't on two cores of a crowded host (Xeon, 2.8 GHz), where the same index took 5.2 to 5.9 s from a file in memory. Of those 10 s of processor time:

| | s |
|---|--:|
| Reading the groups' indexes, much of it before the optimising compiler has run | 3.1 |
| The collector's copy of the index. 1.4 s of that is the kernel's clearing of fresh pages | 2.2 |
| Compilers | 2.1 |
| The launcher, its first JVM, options and credentials | 1.5 |
| Counting the segments' payloads, and the log | 0.8 |

The guess was that eight loaders starve the compilers, which run at a low priority. Three idle restarts of each variant, in turn, on the quiet machine:

| | s |
|---|---|
| As it is | 3.13, 3.25, 3.26 |
| Each group counts its payloads as soon as it is loaded | 3.04, 3.48, 3.55 |
| That, with four loaders at the lowest priority | 3.18, 3.23, 3.37 |
| That, with two | 3.15, 3.26, 3.29 |
| Compilers at the normal priority | 3.04, 3.13, 3.27 |
| A young generation of 32M from the start | 3.05, 3.64, 3.68 |
| Promotion at the first collection | 2.90, 3.21, 3.52 |

None gains beyond the noise, so none was kept. On the crowded host only the compilers' priority did, by about 0.3 s, and that would cost a node its first seconds under load.
A large gain needs a node that serves each group as soon as that one is loaded, or an index that the collector doesn't copy.

## Memory

In that run the three nodes peaked at 1,397, 1,435 and 1,437 MiB, and 1.5 GB is 1,431. The heap had 760 to 796 of that. Of the rest, about 350 were buffers, and 58 had been freed and were kept by the C library.
A node with a large heap now has the JVM return those every 10 s.

The quiet machine could not be had again. So that change was measured with the same index on four cores of the crowded host, which the nodes shared with their load:

| Peak resident, MiB | Before | With it |
|---|---|---|
| 40 readouts and 100 workers of 20 slots, after 180 s. The builds differ in other changes too | 1,397, 1,402, **1,445** | 1,387, 1,419, **1,433** |
| 400 readouts and 2,000 workers, after 230 s, in one cluster. Four cores could not carry that, and the index grew to 408,000 events | **1,605** | **1,479 and 1,492** |

So it shows a gain only with many clients, in one node against two. **A full-size node is at the bound, and not safely under it.** The log's ring is the largest part that could give way, at the price of more reads from the disk; that was not tried.

The index was held for a little over two minutes at most, so it has never been seen to turn over.

## Claims among many runs

Three cold nodes and their clients shared four cores of the crowded host. Each of 2,000 runs had 48 ready events, and 20 workers of 200 slots then ran for 8 s.
Half of a node's loop went to `EventQueue`, which asked every run for its first event several times for each claim, and a third to reports.

`ActiveRuns` now counts each run's first event with [the other totals](../decisions/running-totals.md), in order of turn. A claim goes through them until no later run can win, which as a rule is at the second.
An index for each choice of runs, stages and types was considered, but every change would have had to mark all of them.

| One run each; the builds differ in other changes too | Before | After |
|---|--:|--:|
| Events begun in those 8 s | 600 | 60,768 |
| The longest put of a trickle, with no workers, ms | 619 | 411 |

Half of the loop still goes to [reports](../bugs/runs-with-events-slow-every-tick.md).

## Suspects

Events that drained at 30 a second, after many leases had run out, [were reproduced](../bugs/suspects-drain-one-at-a-time.md) with two crashes of a farm. A farm of 100 workers with a filter of 3 s, as in `depth-7`, would give just that rate.
