# What a delete costs

## The problem

On separate machines the worst second of `halden` was the farm's start, and we put that down to the backlog's bytes. Then a run meant only to check
the order of claims had events of one 64-byte fragment, and the nodes still took 1.3 to 1.5 ms of CPU for each. With quick workers such events take 0.02 ms,
and whole events of 80 KB took 2.0 to 2.7 ms on those machines.

The difference is batching. `halden`'s workers think for a random 250 ms, so a range's 64 events are deleted one by one, and in a backlog each free slot is
also refilled by a claim of its own. Each of those is a round: four packets between nodes, and a sync on three disks.

## Options

| Option | Verdict |
|---|---|
| Space all rounds by a quarter of the commit time | [Saved 0 to 3%](slow-nodes.md): 2 to 5 ms is too short for two entries of one group to meet, and longer would delay puts and quick workers |
| Don't replicate claims | A failover would cost every worker its lease |
| The client claims more than it was asked for | Takes events from other workers, and spends their leases in a queue |
| Clients send deletes on a beat, as readouts send puts | Not built. It needs clocks that agree within 2 ms, and the gateway's bare tokens don't say how long an event was held |
| The pacer holds the entries | Not built. It would also hold heartbeats, reads and the batch that vouches for the last one |
| The owner holds the calls, before they are entries, for a part of the time that their events were held | Built, measured and **removed** |

We reckoned that a wait in proportion to the hold would cost every worker the same small share of its time. Single runs on one machine of 16 nodes at 3,200
events/s, with 120 readouts and `halden`'s workers, which start 12 s late. The limit was then 32 ms:

| What waits | Server CPU, ms an event | Drain, events/s | Put p99, ms |
|---|---|---|---|
| Nothing | 1.99 | 7,594 | 44 |
| Actions, for a 16th | 1.76 | 7,488 | 38 |
| Actions and claims, for a 32nd | 1.65 | 7,527 | 42 |
| for a 16th | 1.55 | 7,371 | 56 |
| for an 8th | 1.43 | 7,182 | 143 |

These variants were settings of one build. A 16th with a limit of 24 ms became `560ea86`, which ran alternately with `3fcfda4` on one machine:

| | Without | With |
|---|---|---|
| `main --scale 2`: server CPU, ms an event | 1.93, 2.00, 1.98 | 1.62, 1.62, 1.69 |
| Put p99, ms | 28, 33, 77 | 31, 29, 49 |
| Drain, events/s | 4,178, 4,104, 4,149 | 3,981, 3,993, 3,764 |
| `halden-10` on modelled machines of 2 cores: server CPU | 2.13, 2.01, 1.99 | 1.80, 1.75, 1.87 |
| Put p99, ms | 374, 165, 169 | 161, 144, 158 |
| Drain, events/s | 3,767, 4,088, 4,061 | 3,960, 3,973, 3,888 |

## Why it was removed

Every workload of the benchmark works on its events side by side. An independent review tried the manual's own archiver, which claims a batch and awaits each delete in turn. There an event's
hold includes the waits of those before it, so the waits compound up to the limit. In the simulator, for 256 events:

| Batch, time for each event, lease | Without | With |
|---|---|---|
| 16, none, 30 s | 0.7 s | 3.9 s |
| 16, 20 ms, 30 s | 5.9 s | 12.5 s |
| 256, none, 3 s and not renewed | 0.7 s | 7.3 s, and 173 leases lost |

An owner can't tell a worker that thinks from one that queues. We tried bounds, in single runs of the model on a busy host, where only packets could be compared:

| The wait is also at most | Packets saved | Still harms |
|---|---|---|
| Nothing more (from the runs above) | 12% | Any worker that awaits deletes with 16 events in hand |
| A quarter of the time since that link's last action | 8% | One that queues single claims from four nodes or more, by reasoning |
| That, and the time of a commit | 2% | Nobody by more than twice, by reasoning |

The safe bound saves nothing, and the others make a reasonable program many times slower. So deletes go at once, as before. The saving is there for a worker that *says* it doesn't wait,
which would take an option on claims, in the protocol, the gateway and both its libraries. The [worker loop](worker-loop.md) does that.

## What the same runs said about order

With no slow node, `halden`'s claims on 50 nodes were 0.6 s out of order at p99, through a kill; and 0.8 s on 12, after a node had been frozen for 15 s. So the 3.6 to 23 s
on separate machines is probably not the routing's, but that of nodes too slow to serve their share.

A restart is different: 10.7 s. An entry has no time, so events that are replayed or caught up count as having just become ready. Putting the owner's time in the
log would cure that, at the price of a new disk format. We left it, and stated the limit.
