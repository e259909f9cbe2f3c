# Deferred copies, and a large node's collector

**Problem.** Three nodes on 32 cores level off near 18,000 events/s. The aim was half their cost for an event. **That is missed.**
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

The young generation was kept, for nodes with four cores and a heap of 1 GB. They start with 256 MB and have more compiler threads, neither of which was timed.
The first guess was that messages cost most, so that wider ranges would raise the rate. They did not.

## The log's copy leaves the loop

It was a fifth of the loop's profile. [An earlier copy thread](io-threads.md#what-failed) had the loop finish what was left whenever it needed the bytes.
Now the loop leaves a gap, and the first thread that needs the bytes fills it: as a rule the one that sends them to the follower, or the disk's writer.
While a write is under way, a third thread copies each MiB that gathers. A put that waits for admission is no longer copied. A node without I/O threads copies at once, as before.

Nodes and load shared four cores of a busy Xeon, in a closed loop. These are three steps of one run each, an hour apart, and so only a hint.

| | Loops | Writers | Whole nodes |
|---|---|---|---|
| Copied at once | 144; 173; 161 | 55; 62; 61 | 425; 512; 490 |
| Deferred | 104; 114; 130 | 72; 80; 83 | 398; 450; 474 |

## Not measured

`steady`, `main`, TLS, a real disk and two-core nodes.
