# Small fragments

**Problem.** `workloads/small.json` has 40 fragments of 128 bytes, in bursts of 80,000 events/s, on four nodes of which one is killed. 0.9.1 passed at
`--scale 0.25` and not at 0.4. Only a fifth of the loop's profile was for bytes.

## The roofline

Estimates for one event, summed over the loops of its three replicas, in µs:

| | Floor |
|---|---|
| Indexing 120 rows, at 15 ns with their cache misses | 2 |
| Beginning, claiming, deleting, saving and forgetting it three times | 4.5 |
| Gathering 40 pieces, and two copies of 6 KB into logs | 2 |
| Puts, at about 15 a message: with ranges of 64 events, and of 512 | 9, and 1 |
| All | 18, and 10 |

Three loops have 37 µs for an event of a burst. A profile on 32 cores, after the first table below, gave about 45. So they are still far from the floor,
but no method has 6%. A claim from the disk takes about 19 µs, mostly to copy and hash its pieces one by one.

## Each change's gain

Shares of one loop's profile, on three nodes that shared four busy cores with their load. Their times were too noisy to show any gain: 100 to 120 µs before, and 120 after.

| Change | Where it shows | Before | After |
|---|---|--:|--:|
| `EventTable`: pages of 64 numbers, in place of a hash table and a tree | Searches of hash tables | 5.2% | 0.3% |
| With it, `SlotFinder`, and no search of finished numbers above the highest | `PutHandler.decide` | 9.9% | 4.6% |
| With it, an entry decoded once, and its table read in place | `IndexGrowth` | 4.8% | 2.2% |
| Tables written into an array of the right size | Writing a claim's rows | 1.6% | under 0.4% |
| Numbers that bypass their layouts | The codec | 14.4% | 13.3% |

Counting new events a word at a time, a cheaper digest of lacking payloads, and the client's joining of small values and remembering of its last range were not measured apart.

Single runs of the whole workload on 32 cores, with files in memory and with I/O threads. The first two ran under a profiler.

| | Slowest put | The backlog drains at | |
|---|---|---|---|
| That table, and a heap of 2G | 4.6 s or more | 29,000 events/s | The farm never caught up |
| ... and [ranges of 512](ranges-by-size.md) | 2.6 s | 58,000 | 400,000 events were left |
| ... and queued reads, paced states, and more threads for the collector | 0.61 s | 75,000 | `ok`, with a p99 of 192 ms, and 3.4 GB a node |

A second run of the last row, on a disturbed host, refused nothing and kept up. The script's time limit cut it off before its verdict. The last row was not tried with ranges of 64.

**The heap.** Deleted events stay for 15 s, at 800 bytes each, so 512M could never have done. The ceiling is now 2G where memory is spare. Other loads use it too, for a longer retry window.

**Queued reads.** A node's loop was 60% busy, yet its backlog stayed. A range of 64 is 40 reads, 16 went at once, and each end is seen only in the next turn. That fits the rate, but was not tested by itself.
Up to 128 now queue, while reads end within a tick.

**Paced states.** The worst waits came 10 s after the kill, when the repair moved 24 states within two seconds. They are mostly deleted events. A node now sends learners 16 MB of states a second.
That costs time with two copies: the repair ended after 23 s, where one of small states takes 11.

## Wrong guesses

We expected the rows to be the limit. The messages, the heap and the repair mattered more. Readouts' figures are 1% of the loop, and were left.

## Keeping every event

`ArchiveRate` gave 259 MB/s for one archiver, in one run on three cold nodes with files in memory. With fragments of 128 bytes a profile showed two walks over all of a file's events:
one for each delete, at 28% of the writer's time, and one for each claim, at 54% of the claiming thread's. Both are gone, but the gain was not timed.
