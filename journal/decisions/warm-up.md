# Warming up

## The problem

On a two-core virtual machine at the design load, 0.4.0's optimising compiler (C2) took 30% of a new node's CPU for over 30 s. Puts
waited 2 to 3 s at first, and took 20 s to settle. Until C2 gets to a method, it runs as code that also gathers profiles, which is slower
than C1's plain code. The README told users to warm the nodes up themselves.

## The options

Three nodes, each pinned to two cores, with data on tmpfs: 800 events/s from 200 readouts, and twice that in the first 3 s. The load's JVM had been warmed
on another cluster. These are single runs on Java 17, on a 32-core machine whose load average from other work was about 40. So only the large gaps count, and
the CPU figures settle nothing.

| Nodes | Ready after | Longest put in each of the first 5 s, ms | Readout memory used | CPU, ms an event |
|---|---|---|---|---|
| Cold | at once | 2,932, 2,834, 2,473, 2,129, 974 | 176%, not lossless | 2.99 |
| **Warmed up** | 36 to 40 s | 270, 152, 77, 70, 67 | 27% | 1.88 |
| Warmed up, compile thresholds times 0.3 | 36 to 41 s, and one stopped early | 276, 187, 114, 80, 64 | 28% | 2.01 |
| C1 alone, cold | at once | 532, 222, 126, 76, 87 | 46% | 2.04 |
| C1 alone, warmed up | 5 s | 274, 92, 197, 83, 102 | 28% | 1.99 |

The C1 rows come from an earlier run. To repeat a row, set `EVBUF_BENCH_NODE_FLAGS` to
`-Devbuf.warmup.seconds=0`, `-XX:CompileThresholdScaling=0.3` or `-XX:TieredStopAtLevel=1`.

C1 alone is the close loser: it is ready in 5 s, and at this load hardly dearer. But at 6,500 events/s it [cost 0.72 ms against 0.50](../measurements/missed-speed-targets.md#the-compiler), and
refused puts. A node starts once and runs for weeks. Nodes with one core and no TLS still use it.

Nothing that we tried made the warm-up much shorter. Its compilers worked for 22 s of the first 27. Lower thresholds made that 30 s. Half the inlining (24 s) and keeping
the client's code from C2 (28 s) were tried when the machine was busier, and showed no gain. The log's ring was already touched at the start, and the data file written.
Class-data sharing, another collector and Java 25's ahead-of-time cache and compact headers were not tried. Java 25 as it comes took as long as 17.

## The choice

`WarmUp` runs puts, retries, claims, renewals, keeps, deletes, reads and a restart through three temporary nodes in the process, until the compilers
have been busy for under a fifth of 3 s. It uses the public client and real sockets, so it follows changes to the server. Trap limits of 0 mean that what it
never tried discards little code.

A restarted node is declared dead after 10 s, so it can't wait for that. Every node therefore serves at once and warms up behind. Meanwhile it calls itself slow,
as a node with a slow disk does, so nobody hands it a group. With the same load, and one node killed at 4 s and started at 6 s:

| | Longest put from 6 s on | Put p99 | Outcome |
|---|---|---|---|
| No node warms itself up; the benchmark's own warm-up first | 2,260 ms | 1,470 ms | not lossless |
| Warmed up | 362 ms | 192 ms | lossless |

A gateway has nobody to leave its work to, and nor has a node after a restart of the whole cluster. They end the warm-up when a real load comes, and are then
as slow as before.

## What is left

- The target was a lossless rate on `main` with `--no-warmup` within 10% of the warm one. Neither rate was found. Over the first 26 s at 1,500 events/s, both were lossless, with
  a longest put in the first second of 246 ms against 49.
- That gap is likely the clients, which are still cold. A new JVM that puts 10,000 fragments a second after `prepare` waited 160 to 410 ms at most in its first second, and 20 to 60 ms in later ones.
  `prepare` does nothing about it: a client's process has no server to practise on. With 400 cold readouts in one JVM on four busy cores, waits were 6 s even on warm nodes.
- A gateway took 19 s to warm up on two cores. Its gain under load was not measured.
- A node under load holds about 150 MiB more than a cold one. The temporary buffers are freed, but the C library keeps some of their pages.

## Wrong guesses

- One `System.gc()` left 90 MiB of the temporary nodes' buffers. A concurrent cycle takes young objects for live, so it needs three.
- A second and a half of quiet ended two warm-ups of about twenty after 8 and 12 s. Either one long compilation, whose time is booked at its end, or the stall at
  the failover would explain that. The rule now allows for both.

## Giving way

The warm-up first ended at 1 MB of puts. But a warming node is handed no groups, so it saw none: restarted in an overload, it ran for 47 s beside its work as a follower.
It now ends when any figure of the node's report moves that only real work can move, and looks ten times a second, also while its cluster forms. Bytes written would have
been simpler, but an idle node writes too. It then skips its three collections, which would mark the whole index beside the load. The price is that one early put leaves a node cold.

Its keys lay in a temporary folder until it ended, and a stopped gateway left them there. A shutdown hook would not cover a kill, so keys and data now have no named file at all.

## The rules of 0.12.0

Some have changed since. [The manual](../../docs/README.md) and the code have today's.

A new JVM is slow until it has compiled its code. So a node or gateway first runs a synthetic load through a temporary cluster
in its own process. This lasts 20 to 45 s on two cores, and never longer. It needs loopback ports,
150M of memory, and up to 384M in the temporary folder. If it fails, the process logs why and carries on.

| | While it warms up | Ready when |
|---|---|---|
| A node | Keeps its copies, but is handed no groups to own | `/health` answers 200; `cluster init`, `start` and `wait` return |
| A gateway | Serves | It prints `the gateway is ready` |

A node ends its warm-up as soon as it has any real work, or a readout has puts for it. A gateway does after 1 MB of real calls. Nodes with a capacity under 1G have
no warm-up, and nor do those that `cluster start` gives less than a core each.

Before its first warm-up, a node takes 10 s to record its classes, which halves the time of later starts. The record is a 26M file in the package's `lib`, or in
`$CACHE_DIRECTORY`, which the systemd unit sets. Where it can't be written, nodes start without it.
