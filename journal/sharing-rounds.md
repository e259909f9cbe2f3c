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
| The owner holds the calls, before they are entries, for a part of the time that their events were held | **Chosen** |

A wait in proportion to the hold costs every worker the same share of its time, and a quick one nothing. Single runs on one machine of 16 nodes at 3,200
events/s, with 120 readouts and `halden`'s workers, which start 12 s late. The limit was then 32 ms:

| What waits | Server CPU, ms an event | Drain, events/s | Put p99, ms |
|---|---|---|---|
| Nothing | 1.99 | 7,594 | 44 |
| Actions, for a 16th | 1.76 | 7,488 | 38 |
| Actions and claims, for a 32nd | 1.65 | 7,527 | 42 |
| for a 16th | 1.55 | 7,371 | 56 |
| for an 8th | 1.43 | 7,182 | 143 |

We took a 16th. These variants were settings, and not committed. [The manual](../docs/performance.md#sharing-rounds) has the alternating runs: 18% less CPU on `main`, and 10% on modelled machines,
for a drain that is 4% slower when the workers' slots are the limit. We had hoped for 40%, but a node's deletes go to about four groups at a time, and only those of one group share packets.

Claims wait only in a backlog, so an idle farm finds an event as soon as before. None of this has run on separate machines.

## What the same runs said about order

With no slow node, `halden`'s claims on 50 nodes were 0.6 s out of order at p99, through a kill; and 0.8 s on 12, after a node had been frozen for 15 s. So the 3.6 to 23 s
on separate machines is probably not the routing's, but that of nodes too slow to serve their share.

A restart is different: 10.7 s. An entry has no time, so events that are replayed or caught up count as having just become ready. Putting the owner's time in the
log would cure that, at the price of a new disk format. We left it, and stated the limit.
