# A node's fixed cost

**Problem.** On 60 separate two-core machines a node's process took 1.56 to 1.66 ms an event, and 1.93 with 2,000 small workers. The target is 1.4.

Each node logged its CPU time once a second. A line through a calm and a busy period of one run gave **92 ms a second and 0.88 ms an event**.
Backlogs, repairs and the compilers added 44 ms a second. So the part that grows with the load was near the bare pipeline's 0.8 ms,
and the fixed part was 0.45 ms an event. [Earlier models](cost-of-an-event.md) had too few nodes to show all of it: it goes by a node's 16 neighbours.

## The roofline

Writes to sockets for a node and second, at 200 events/s with a farm that keeps up. All but the first row were counted with a tap on `FarmModel`'s network.

| | Floor | Before, 60 nodes | After the first change, 20 nodes |
|---|---|---|---|
| Answers to puts, by reckoning | 625 | 625 | 625 |
| Heartbeats, acknowledgements and gossip | 213: one to each neighbour in 75 ms | 474 | 254 |
| Entries | | 37 | 44 |
| Answers to workers | | 64 | 71 |

A cluster of 20 needs no packets for gossip, since its partners are neighbours. On 60 nodes gossip took 31 of the 474.

## The changes

1. **Acknowledgements ride with heartbeats.** Two neighbours each own a group that the other follows. So a follower now acknowledges on its node's next heartbeat tick, in the same packet.
   It still answers at once for a read, a repair, a handover or a group that rests. So does a distant one, whose round trip must be known.
2. **Less in a turn and a tick.** Most steps of a turn now walk only the replicas that lead. Space is surveyed once a thousandth of it may have been taken,
   and at every tick only from half full. Gossip goes early only if a fill has moved by 1%.
3. **Turns up to 5 ms apart,** in place of 2, when puts take 100 ms. A node whose puts take under 24 ms, or that has a group in an election, doesn't pause at all.
4. **A worker loop's claim is patient.** It may wait until a 16th of the last handler's time has passed since the node's last round, up to 16 ms.
   [Holding all calls](sharing-rounds.md) had slowed programs that await each in turn. A loop knows that it isn't one.

## Their gains

On 30 separate machines, half of `halden-60` took 1.69 ms an event before the first three changes, 1.75 with a profiler on four nodes, and 1.56 after them.
An idle loop fell from 81 and 89 ms a second to 67. Those are single runs on different machines, and the compilers' rules changed in between.
So the aim of a fifth was missed.

The changes' own times are not known. They were tried only on a host with a load average of 50 to 110, with plain compiled code and a cheap tunnel, once each:

| Change | Run | Without | With | |
|---|---|---|---|---|
| 1 | 18 nodes at 10 events/s each, ms a second | 146 | 149 | Says nothing: the first run was starved, and its puts took five times as long |
| 2 | Nine nodes against nine of one such run | 149 | 149 | No gain could be seen |
| 3 | 18 nodes at 200 events/s each | | | The host was overloaded, and refused puts |
| 4 | 4 nodes and 100 workers of 4 slots, ms an event | 2.65 | 2.51 | The writer woke 16% less. The backlog drained at 1,181 events/s against 1,305, on a host that was slower for puts too |

Patience was counted in `FarmModel`, on 12 nodes and one seed. The simulator has no pauses between turns, which would merge some of these rounds anyway.

| Workers for each node | Messages with entries a second: without | With | Ready to claimed p99, ms |
|---|---|---|---|
| 33 of 4 slots, in a backlog | 369 | 127 | |
| 33 of 4 slots | 91 | 41 | 38 and 37 |
| 40 of 1 slot, for 100 ms an event | 254 | 128 | 41 and 40 |
| 4 of 32 slots, in a backlog | 85 | 73 | |
| 4 of 32 slots | 40 | 33 | 43 and 44 |

Both backlogs drained at twice the input, with and without. A farm that is short of slots may lose up to a 16th of its pace.

## From 60 nodes to 500

`FarmModel` before these changes, with four workers a node, a backlog and one node killed. For a node and second:

| | 60 nodes | 500 nodes |
|---|---|---|
| Workers' calls | 207 | 207 |
| Heartbeats, acknowledgements and reports | 476 | 482 |
| Packets for gossip alone | 36 | 71 |
| Gossip's share of the core's time | 1.7% | 3.0% |

A worker watches about six nodes whatever the cluster's size, and idle links carry nothing. So only gossip grows, and the coarser fill about halves that, by reckoning.

Reading found one more. The controller spread its edits on bulk links, which close after a minute. So a node's death cost it a handshake with every node, just
as it began the repair. Edits now go on the links that answer reports. This was not measured.

## What failed

- **Claims on a beat of the workers' clocks,** as puts go. It took the 369 messages only to 341, probably since an owner starts a round for the first claim to arrive.
- **Looking for due checkpoints once a tick.** It made a new group serve later, to save half a percent of an idle node's time.
- **The first lazy acknowledgements** kept groups from resting: a resting follower's ticks are so far apart that its owner missed it.

The shifted timing also showed an older fault. If a new owner handed its group on at once, its successor sent entries to the frozen node for up to a second.

## What is left

Shares of four real nodes' profiles, before these changes:

| | % |
|---|---|
| The loop's system calls | 17 |
| Copies, cipher, hashes and checksums | 13 |
| The index, replicas, Raft and the log | 13 |
| The disk's threads | 10 |
| Netty | 8 |
| Compilers and the collector | 8 |
| The reflective codec | 7 |
| TLS apart from its cipher and copies | 6 |

- Each put message is an entry of its own on three replicas. One entry for a round would save some of the index's and log's 13%, and change the log's format.
- A small claim still takes a claim, a verdict and up to 1.6 watches, and up to one claim in five comes back empty.
- Each visit of a worker's rotation is a TLS handshake, about two a second at each node. A slower rotation might cost order in a backlog, and was not tried.

## One machine got slower

`9006b1b` took turns with 0.5.0 on a quiet machine, with 10 s of `steady`. Neither made a handover.

| | 0.5.0 | `9006b1b` |
|---|---|---|
| Put p50, ms | 4.5 to 4.7 | 4.8 to 5.2 |
| Put p99, ms | 10.3, 9.8, 8.6, 10.0 | 10.7, 11.2, 10.3, 11.3 |
| Server CPU, ms an event | 1.15 to 1.18 | 1.27 to 1.36 |

`742909a` was level with 0.5.0, so the loss came after it. Two of the four runs also had a pause of 40 ms in the load generator.

Two rounds of 15 s on a shared host then gave these times of the three loops, in ms a second:

| 0.5.0 | `742909a` | Before `0c4e1f9` | `0c4e1f9` | `d7645a0` | `827c445` |
|---|---|---|---|---|---|
| 1,074; 1,091 | 1,023; 1,076 | 987; 942 | 1,103; 1,045 | 1,023; 1,038 | 1,127; 1,131 |

So the reflective codec of `0c4e1f9` seems to cost a tenth where messages are small, though it [cost nothing](cost-of-an-event.md#the-codec) where they are large.
About as much was lost after `d7645a0`, to a change that is not yet known. The other runs on that host differed by as much, so both need longer runs.

## Links, rounds and timers, as of 0.12.0

- **Links.** Each pair of nodes has two links each way, so heartbeats and votes never queue behind data. Entries go to followers straight
  from the log's memory.
- **Receipts.** Each packet counts what its sender has had on the receiver's links, and a link that stalls is dialled again (`LinkWatch`).
  A node that is heard but gets nothing, or whose disk hangs, is *sick*. It counts as dead for room, the busy signal and repair.
- **Rounds.** A write with its sync costs much the same however little it carries. Readouts linger until the same instants, so a busy owner
  makes one round of their puts (`GroupCommit`). Claims and deletes join that round. A worker loop's claim says how long it can wait to share one.
- **Wake-ups** cost more than most messages. Ticks follow the time of day, so the heartbeats and gossip of nodes whose clocks agree arrive together.
  A follower acknowledges a heartbeat in the packet of its node's own next ones, unless a read or a change waits for it.
  While input trickles in and puts take long anyway, turns are up to 5 ms apart (`TurnPacer`), but not during an election, nor with I/O threads.
- **Timers** follow the monotonic clock. A node that was paused reads its peers' links first, and counts little of the pause, so it suspects nobody.
  A node's clock is set from the time of day at its start, so neighbours tick together and share their wake-ups. `LeaderSilence` lengthens the election timeout where leaders have been late.
