# Deferred copies, and a large node's collector

**Problem.** Three nodes on 32 cores level off near 18,000 events/s. The aim was half their cost for an event. **That is missed.**
The larger young generation is in 0.12.0. The deferred copy is not: it is `10cc2ac3`, with its tests in `c4ea3cd5`.

Times are µs of processor for an event of 82 KB, summed over three nodes, without the compilers.

## The roofline

The nodes copy an event nine times: two socket reads, two into the log, two file writes, a gathering and two socket writes.
On the 32-core host the two file writes take 45 µs. At that price nine copies are about 200 of the 450 found, so half the cost needs fewer copies.

## Settings

32 AMD EPYC cores, files in memory, six compiler threads, and a light load that compares no bytes. **Each row is one run,** with steps of 3 or 4 s.

| At 14,000 events/s | Nodes | Loops | I/O threads | Collector | Closed loop, events/s | Collector there |
|---|--:|--:|--:|--:|---|---|
| As 0.11.0 | 450 | 134 | 234 | 36 | 17,900 | 68 |
| The same run, with turns 1 ms apart and polls 0.5 ms (`c2a4f261`) | 417 | 124 | 230 | 19 | 15,100 | 103 |
| A young generation of 192 MB, in a first heap of 1 GB | 427 | 137 | 237 | 7 | 21,700; 20,600 | 7; 19 |
| Huge pages for `malloc` | 403 | 125 | 222 | 14 | 19,900; 19,200 | 27; 49 |
| Ranges of 256 events | 356 | 109 | 194 | 12 | 18,900; 17,800 | 27; 33 |
| The JVM's default inlining and traps | 436 | 124 | 233 | 33 | 20,800; 20,600 | 27; 38 |
| Rows 3 to 5, without Netty's check for released buffers | 382 | 116 | 218 | 5 | 21,600 | 7 |

The young generation was kept, for nodes with four cores and a heap of 1 GB. They start with 256 MB and have more compiler threads, neither of which was timed alone.
The first guess was that messages cost most, so that wider ranges would raise the rate. They did not.

## The log's copy leaves the loop

It was a fifth of the loop's profile. [An earlier copy thread](io-threads.md#what-failed) had the loop finish what was left whenever it needed the bytes.
In this trial the loop leaves a gap, and the first thread that needs the bytes fills it: as a rule the one that sends them to the follower, or the disk's writer.
While a write is under way, a third thread copies each MiB that gathers. A put that waits for admission is no longer copied. A node without I/O threads copies at once, as before.

Nodes and load shared four cores of a busy Xeon, in a closed loop. These are three steps of one run each, an hour apart, and so only a hint.

| | Loops | Writers | Whole nodes |
|---|---|---|---|
| Copied at once | 144; 173; 161 | 55; 62; 61 | 425; 512; 490 |
| Deferred | 104; 114; 130 | 72; 80; 83 | 398; 450; 474 |

## Each change under `steady`

The builds took turns, by [the usual method](../measurements/server-speed-0.11.md#method), with a fresh machine for each rate. Cells list seeds 1 to 3.

| Events/s | Build | Result | Put p50, ms | Put p99, ms | Nodes, in `ok` runs |
|--:|---|---|---|---|---|
| 20,000 | `51cfb310` | 27% refused; `ok`; 29% refused | 1,965; 33; 1,692 | 4,321; 251; 3,275 | 445 |
| | With the young generation (`8eed1b15`) | All `ok` | 17; 18; 23 | 44; 47; 71 | 430; 429; 445 |
| | With the deferred copy too | All `ok` | 12; 22; 12 | 30; 66; 30 | 442; 503; 442 |
| 23,000 | With the young generation | 51%, 31% and 36% refused | 2,257; 1,019; 1,526 | 4,637; 3,222; 3,203 | |
| | With the deferred copy too | `ok`; `ok`; 39% refused | 17; 20; 1,411 | 46; 55; 3,332 | 451; 474 |

These times include the compilers. The host withheld 0.6 cores in the first row's third run, and 0.35 in the second runs of the next two rows.

**The young generation wins clearly.** A node with under four cores gets the flags that it had, so it was not timed.
We feared that a full index would leave no room for 192 MB of young objects. But a small program that kept 380 MB alive in a heap of 512, or 1,610 in 2,048, had no full collection in 15 s on Java 17.

**The deferred copy probably raises the limit, by less than 15%,** and saves no CPU. Two runs of three are too little for a change to how stored bytes are written, so it stays out.
The server's tests pass with it. The simulator's were stopped part way, with one failure, in `OverloadModelTest`, that its base had too.
Before it comes back, time it with two-core nodes, TLS, `main` and a real disk.
