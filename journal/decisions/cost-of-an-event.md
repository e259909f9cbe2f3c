# What an event costs a node

**Problem.** On separate two-core machines with TLS and 400 readouts, a node's process took 1.8 to 2.0 ms an event, over twice what
a bare pipeline takes. No item of its profile was large.

## The model

Twelve modelled machines, with `tools/tunnel-bench ranges.json --cores 2`. The short bursts make each range of 128 events fall due
within 11 ms, as it does on 60 nodes, so that a readout sends it as one message of 26 KB. The late farm makes a backlog.

```json
{"name": "ranges", "seconds": 30, "cluster": {"nodes": 12, "capacity_mb": 1500},
 "runs": [{"run": 1, "rate_hz": 2400, "readouts": 400, "event_spacing": 2,
   "burst": {"period_s": 0.053333333333, "on_s": 0.010666666666, "factor": 5},
   "size": {"mean": 2048, "sigma": 0.3, "zipf": 0.7}, "missing_fraction": 0.0001,
   "incomplete_after_ms": 10000, "retry_fraction": 0.0001, "retry_delay_ms": 3000}],
 "workers": {"count": 48, "slots": 32, "start_s": 8, "lease_ms": 5000, "think_ms": {"mean": 250, "sigma": 0.6}}}
```

Runs differ by a tenth even on a quiet host. So a change that concerns one node was given to some nodes of a cluster, and compared
with the others of the same run.

## The roofline

| For an event of 82 KB | Floor | Found |
|---|---|---|
| Decrypted, and encrypted | 164 KB each: the put and a copy in, a copy and the claim out | about 190 KB each, as a backlog gets its third copies |
| Hashed, and summed by CRC | 82 and 164 KB | the same, and again what is read from the disk |
| Writes to sockets | 3.1 answers to puts, and under 1 for payloads | 9 small ones, and 4 large ones in a run on six nodes |
| Syncs | 0.03, for a round of each range on two nodes | 1.2 |
| Wake-ups of the loop | about 0.1 | 4.2 |
| Share of the profile | a third: cipher, copies, checksums, and the kernel's work on sockets and the disk | |

So the bytes were near the floor, and the occasions far above it. An idle node of twenty showed what an occasion costs: its loop
woke 260 times a second, and took 110 ms, on a busy host. Methods of a few instructions had shares in the profile, which points to cold caches.

## Each change's gain

The process's time on a quiet host of 32 cores. Means of six nodes in three runs, unless it says otherwise.

| Change | Without, ms an event | With | |
|---|---|---|---|
| The next four rows together, by the benchmark's figure: median and range | 1.58 (1.53 to 1.62) | 1.30 (1.18 to 1.38) | |
| `TlsRecords` in place of Netty's handler, once a link is open | 1.31 | 1.21 | Large writes fell from 4 an event to 0.3 |
| No refinement thread in G1 | 1.47 | 1.44 | The collector's part fell from 0.032 to 0.020, and from 0.06 to 0.03 on a busy host |
| A warm-up with a backlog and large messages | 1.22 | 1.21 | The compilers' part fell from 0.14 to 0.12 |
| Ticks by the time of day, and rounds of 2 MB or 10 ms in place of 0.5 MB or 2 ms | | | Not timed apart, but the rest of the gain. Syncs fell from 1.2 to 0.9, and an idle node's wake-ups from 260 a second to 120 |
| Huge pages for the heap and the code | 1.21 | 1.14 | A second set of nine nodes gave only 1.27 and 1.25 |
| Turns up to 2 ms apart while input trickles in (`TurnPacer`; nine nodes) | 1.26 | 1.22 | Wake-ups fell from 3.9 an event to 1.3, and puts took no longer |

A spacing of 4 ms, or a 24th of a put's time, gave 1.18. It was left because each step of a failover may wait for it, and that was not measured.

**Ticks.** Every node had its own phase, so each neighbour's heartbeat, acknowledgement and gossip was a wake-up. Now they all come within a
millisecond or so, if the clocks agree. A follower's timeout begins just after a tick and not anywhere in one, which makes it 12 ms longer on average.

That moved a scenario's timing, and showed an older fault. When a trigger resumed near a full buffer, the fill's trend still showed
its pause, and the next warning came too late: on two seeds of eight before the change too. `FillWarning` now remembers the growth under the last warning.

## The codec

[A class generated for each record](cheap-messages.md) had saved 4% on nodes without TLS and without the optimising compiler. Here it took 1.208 ms, and reflection 1.206:
its loop was 1% quicker, and its compilers had more to do. So it is gone, with its 230 lines and with ASM in every client. `3d40600` has it.

## What failed

| Tried | ms an event | Against |
|---|---|---|
| The JVM's default inlining | 1.56 | 1.47 |
| Half our inlining | 1.27 | 1.25 |
| The default traps for untaken branches | 1.50 | 1.47 |
| Huge pages for `malloc` too, and so for the buffers | 1.17 | 1.14 |
| Netty without its recycler and its check for released buffers | 1.44 | 1.47, which is within the noise |

The first guess was that copies through TLS mattered. They and the cipher are about a tenth of the profile, and the new handler's gain is mostly in calls and buffers.

## What was left

Small claims, the spacing of turns and the walks over replicas were [taken up next](fixed-cost.md). So were [the compilers](warm-up.md).
