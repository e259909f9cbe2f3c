# The warm-up starved its compilers

**Problem.** At the full detector's density, [0.6 to 0.8 ms of the nodes' CPU an event](fewer-packets.md#the-benchmarks-compilers) lay outside evbuf's threads, and nobody knew why. The aim for the whole was 0.7.

**Cause.** The warm-up's load ran at a fixed rate, which in cold code takes both cores of a small machine. The compilers have a low priority, and got a quarter of a core.
After 45 s they had optimised about half of the hot methods. What followed went by the count of events:

| The warm-up's events | Then |
|---|---|
| Under 20,000 | The optimising compiler did the rest under the real load, for minutes |
| More | [It was stopped](late-compiles.md), and the rest stayed with the quick compiler for good |

**Choice.** The load gets what the compilers leave of the node's cores (`LoadPacer`). The optimising compiler passes over code that only the warm-up runs. It is stopped after 10,000 events, which a load that is held back doesn't reach.

**That saves a quarter to a third, and misses the aim by 0.4 to 0.5 ms.**

## On sixteen nodes

`density-16`, cut to 15 s, on 32 quiet EPYC cores. `155e012b` took turns with `a7f5c80d`, and all four runs were `ok`. The threads' times are of 12 s of each run.

| ms an event | Before | After |
|---|---|---|
| **Nodes' CPU** | **1.44; 1.86** | **1.10; 1.21** |
| The deciding thread | 1.03; 1.08 | 0.87; 0.98 |
| The optimising compiler | 0.13; 0.41 | 0.04; 0.04 |
| The quick compiler | 0.07; 0.06 | 0.03; 0.03 |
| The collector | 0.02; 0.02 | 0.02; 0.02 |
| The disk's threads | 0.10; 0.11 | 0.08; 0.09 |
| Clients' CPU, which this doesn't touch | 0.63; 0.67 | 0.59; 0.65 |
| Put p99, ms | 82; 93 | 74; 79 |
| The warm-ups' events, thousands | 23 to 27; 19 to 21 | 20 to 23; 16 to 18 |

The two runs before show the two cases. The clients' row says that up to 6% of the gain may be the host's. Every warm-up still took its whole 45 s. No separate machines were tried.

### Beside 0.16.0

Its benchmark has neither TLS on one host nor bunches. So this pair had no TLS, and bursts of five times the rate for a fifth of each range's time. Both runs were `ok`.
**It is one pair, on a busy host:** the cores waited 255 and 207 s for it.

| ms an event | 0.16.0 | `71415d43` |
|---|--:|--:|
| Nodes' CPU | 2.20 | 1.65 |
| The deciding thread | 1.04 | 1.25 |
| The optimising compiler | 0.87 | 0.13 |
| Clients' CPU | 0.72 | 0.87 |
| Put p99, ms | 83 | 103 |

So the nodes' gain is the compiler's alone. **The clients take a fifth more, where the aim was half.** About 0.07 ms of that rise is the benchmark's own sampling. The new warm-ups got 9,000 to 13,000 events there, so the host was too slow for them to finish.

## The options

One node with TLS on two cores of a crowded Xeon, once each. Rows with one letter ran at the same time. About 2,700 methods get hot, or 3,100 with the client's.

| | | Warm-up, s | Events | The optimising compiler's CPU, s | Methods optimised |
|---|---|--:|--:|--:|--:|
| A | As before, allowed 90 s | 90 | 31,176 | 20 | 893 |
| B | Compilers at a high priority | 51 | 30,022 | 31 | 3,082 |
| B | Likewise, without the client's code | 40 | 21,551 | 24 | 2,764 |
| C | As before | 45 | 24,109 | 11 | 1,640 |
| C | The load held to 0.9 cores, without the client's code | 42 | 6,442 | 18 | 2,482 |
| D | As before | 45 | 21,294 | 11 | 1,168 |
| D | **The load gets what the compilers leave,** without the client's code | 45 | 17,498 | 20 | 2,579 |

Only root may raise a priority. Lowering that of the warm-up's threads would do the same for any user, but each pause of the collector would then wait for them, also on a node that has real work. It was not tried.
A fixed share left the machine half idle once the compilers were done, with too few events for the code of claims.

A gateway's warm-up now passes over the server's code likewise, which was not measured. Its load is not paced, as its compilers have the usual priority.

## Wrong guesses

| Guess | Finding, on a node whose warm-up had finished |
|---|---|
| Discarded code | Under load, the optimising compiler had about one method a second, and took 2% of the node |
| The collector, or the rate of allocation | 120 KB an event, one pause of 4 to 6 ms in 1.3 s, and no concurrent cycle: 1.3% |
| Paths that the warm-up misses | The quick compiler takes 3%, for methods that run a few times a second |

## Lesser changes

None shows in a node's total. Shares are of profiles on the Xeon.

| Change | Before | After |
|---|---|---|
| Fingerprints without views of the buffer: µs for 40 x 2 KiB, in a loop | 28 to 36 | 17 to 24 |
| The same with the quick compiler | 94 to 135 | 85 to 104 |
| A column of fingerprints encoded and decoded in one piece: µs an event, in a loop | 0.8 to 2.1 | 0.5 to 1.0, and once 2.4 |
| A claim's table written at once, and no reading ahead of what is in memory: likewise | 3.6 to 8.7 | 3.0 to 6.9, which is within the noise |
| A write's walk over its sampled blocks | 1.1 to 1.6% | 0.4% |
| A report's spacing of events, and its clients' releases | 0.7 to 1.4% | 0.1% |

**Prefetching failed.** A row's event and cells are half a dozen cache lines, so a short loop read them for all of an entry's rows before it was applied. Applying took 5.7 to 7.2 µs an event with it, and 5.9 to 7.8 without.
Nor did the JVM's default traps or inlining change that loop beyond its noise.

## Why not 0.7

A warm node of `density-3`, by async-profiler with kernel frames. Sixteen neighbours add [about 0.1 ms](fewer-packets.md#what-is-left) for heartbeats.

| % of its CPU | |
|---|--:|
| Sockets in the kernel, with Netty and polling | 21 |
| TLS, with BoringSSL's own copies | 14 |
| Ticks, of which no part has 2 | 11 |
| Admitting, logging, sending and applying entries | 9 |
| Writing the file | 8 |
| The codec | 6 |
| The end of each turn, with its walks over replicas | 6 |
| Compilers and the collector | 6 |
| Reports, most of them for the benchmark | 4 |
| Copies into the log and for claims | 4 |
| Hashes, checksums and fingerprints | 4 |
| The rest | 7 |

The aim needs 40% less. Without any copy, codec or tick a node would still take 0.9 ms. So [the copies](put-path.md#what-failed-or-was-not-built) and [the heartbeats](fewer-packets.md#not-done) were left as they are, for the reasons given there.

## Small fragments

**`small` is still not `ok`.** It ran twice on 32 cores, and failed both times in the burst in which a node is killed. Both runs took 0.13 ms an event, and left no backlog.

| | `a7f5c80d` | `71415d43`, on another host |
|---|---|---|
| The deciding threads in the first burst, before any claim: µs an event | 40 | 34 |
| Longest put before the kill, and after it | 1.4 s, 3.2 s | 0.3 s, 5.3 s |
| Unsaved puts | None | 3,920,135 `FULL`, 145,433 `NO_MAJORITY`, 47,241 in doubt |
| The cores' wait for their host | 4 s | 58 s |

At that cost three threads can hardly carry a burst of 80,000 a second even without claims. Yet in both runs the workers kept pace with what was saved while puts waited for 1 to 2 s. Why claims didn't yield, and why the second run was so much worse, was not traced.

A profile with long batches gives these shares of the work that goes by rows:

| % | |
|---|--:|
| Choosing, gathering and sending claims | 24 |
| Indexing rows, on three replicas | 23 |
| Encoding, sending and following entries | 22 |
| Judging rows, and counting what is owed | 16 |
| Applying claims and deletes | 10 |
| Checkpoints | 5 |

Besides, a dead node's groups need not spread evenly. In one small trial the survivors owned 13, 11 and 8 for the next 9 s. Whether that happened in the runs above is not known.
