# The speed targets that were missed

[Performance](../docs/performance.md) has the figures. Most comparisons here are single runs, and only those made on one
machine are set side by side.

## The profile

async-profiler, `steady` at 7,000 events/s with a linger of 8 ms, over 10 s, as shares of a node's CPU:

| Part | Share |
|---|---|
| The optimising compiler | 38% |
| Socket writes, which on loopback include delivery | 15% |
| Copies in the JVM: to the log, to each follower's link, and twice to a worker | 9% |
| Socket reads | 7% |
| CRC and hash | 4% |
| The rest of the event loop: decoding, Raft, the index | 17% |
| The disk's threads | 6% |

## The compiler

It inlined whole turns of the event loop, and compiled them again when a new run took an untaken branch. At 6,500 events/s:

| Flags | Compiler's CPU on three nodes, s | Server CPU, ms per event | Outcome |
|---|---|---|---|
| The JVM's defaults | 44 | 0.66 | 11,500 events behind |
| C1 alone | 0 | 0.72 | puts refused |
| Less inlining (size 60, depth 6) | 12 | 0.54 | 7,300 behind |
| Far less (35, 4) | 9 | 0.56 | 8,500 behind |
| Less inlining, trap limits of 0 | 13 | 0.50 | kept up |

At 1,000 events/s, in clusters with 256-byte fragments that ran side by side, size 100 and depth 9 with trap limits of 0 was the cheapest (1.68 ms,
against 1.76 to 1.89 for the other mixes), and is in `JvmFlags`. Side by side on the busy machine it cost 1.94 ms, the JVM's
defaults 2.70 and v0.1.0 2.30. Earlier single runs had suggested that each of these flags alone does harm. Their cost to a node
that has run for hours was not measured.

## The highest rate, and the CPU there

At 4,000 events/s on the busy machine, v0.1.0 left a third of its puts unsaved and spent 1.41 ms an event. `e511346` saved them all,
though late, at 0.99 ms.

With the compiler done, each node's one event loop is 83% busy at 6,000 events/s, which is 0.41 ms an event. So the loop is
the limit, and the disk is next: a backlog that leaves memory adds 870 MB/s of reads to 1,730 of writes.

Two changes aim at that backlog, and neither was measured alone. The ring gives up followers' copies before owned events
(`f961cf5`). And the load generator was itself a limit: a worker had one claim out, which brings 51 events at most. It now has
one for each 64 slots (`e511346`), which changes no filter worker of `steady` or `main` at scale 1. Huge pages, and reusing the
newest dead buffer first, showed no gain beyond the noise.

What would close the gap: sending to followers and workers straight from the ring (about a tenth of the loop), and moving
socket calls to a second thread (two fifths of it). The second raises the rate and saves no CPU. 0.33 ms an event also needs
the kernel's copies cut, or a run long enough for the compiler not to count. Epoll and a generated codec were not tried: decoding is 2%.

## CPU and wait at 1,000 events/s

Of 2.0 ms, the loop takes 1.4, the disk's thread about 0.4, and the compiler and collector the rest. Forty readouts that linger
2 ms send up to 20,000 messages a second, and the bare pipeline pays 1.1 to 1.6 ms for the like. A longer linger or
[longer rounds](pacing.md) trade CPU for a p99 that is already at its limit. Granting a claim in the round that completes the
event would save one of each event's three commits.

## The lossless rate on `main`

4,250 events/s means bursts of 8,500, which is all that the disk can write, while a backlog is read and a dead node's copies
are rebuilt. At 3,200 the first burst already made puts wait 2.2 s, and the run failed after the kill. It needs the gains above,
a repair that yields to bursts, and a cure for [the fall past the peak](overload.md).
