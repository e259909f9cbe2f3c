# The busy signal, and a run's summary

**Problem.** A connection's fill level changed only with its own puts. A trigger that stopped at a full buffer waited for ever, and
another connection read 0. Nothing recorded dead time, and `NO_MAJORITY` was counted nowhere.

## Spreading it

The figures in this table are worked out for 500 nodes, not measured.

| Option | Cost | Why not |
|---|---|---|
| Through the controller | None | A second late, and gone with the controller |
| Each client asks every node | 200,000 polls in flight | The cost |
| In each packet, among nodes that share groups | None | With one replica, or on a drained node, there are no such neighbours; and nothing bounds the distance |
| **Gossip by place in the map** | 14 peers, 28 small packets a second at rest and up to 70 while filling | Chosen: 6 hops of at most 25 ms |

A plain maximum would never fall, so a warning carries a count of hops, and the fill level goes as a maximum for each distance.

## When it rises

A threshold alone fails a buffer that fills in seconds, so the space warning also looks a second ahead. The load warning goes by
the part of their deadline that puts have used, since shedding does too. A fixed quarter was my first guess, and was too late: most of a backlog
is in the clients, where no node sees it. The warning now also projects the waits from their growth.

Three nodes on one core of a busy machine saved about 1,400 events/s. Twenty readouts put 40 x 2 KB for 12 s, once at each rate:

| Trigger, events/s | Fixed quarter: refused, longest wait | With growth: refused, longest wait |
|---|---|---|
| 1,000 | 0, 0.3 s; it never rose | 0, 0.3 s; it never rose |
| 2,000 | 0, 2.5 s | 0, 2.1 s |
| 3,000 | 13,536, 3.8 s | 0, 2.1 s |
| 4,000 | 129,652, 4.3 s | 0, 2.9 s |

A trigger at 4,000 that ignored the signal had 1,183,713 refused. In every run the summary's count equalled the callers' own.

A trigger that obeys never fills the buffer, and the last resort for half-built events ran only in a full one. A dead subdetector
would have held the signal up for ever. That timer now also runs on a node that warns, gets no fragments, and by its count of events
would stop warning without the half-built ones. The first rule asked only that stored bytes had stopped growing. It gave events up while a
late subdetector was catching up, and when kept events took the space.

## The summary

Busy time counted by the controller alone would miss its own outages. So every node counts, and takes the largest count that it hears.

Refusals come from clients, because only they know how a put ended. Reports are numbered, so a repeat counts once. The price is that a killed client
loses up to a second of counts, or more while the controller is down.

The summaries are new items and a new command of the controller's group, outside the map, which would otherwise change on every node each second.

## The rules, as of 0.12.0

Each node raises its own [warnings](../../docs/running-a-fill.md#the-busy-signal), and tells the nodes 1, 2, 3, 9, 27... places from it in the map.
A warning carries a count of hops, so it runs out by itself. It reaches 500 nodes in six ticks. A client follows any one node with a long poll.

The nodes also share a clock that runs while the signal is up. The controller stores its value at each run's start and stop.

Each replica vouches for its group while it knows of an owner. The same gossip carries every group's distance from such a replica, and a group
that is out of reach is stopped. A node that reaches no more than half of the nodes may be the one that is cut off. A client believes it only if no other knows better.
While the signal says `STOPPED`, the client goes from node to node, and lowers it if together they know enough groups to be served.

## The rules of 0.12.0

Some have changed since. [The manual](../../docs/README.md) and the code have today's.

| Cause | Rises when, on any node | Falls when, on every node |
|---|---|---|
| `FULL` | the buffer is 90% full, or growing so fast that it would be full in a second | it is under 85% |
| `OVERLOADED` | puts keep taking a fifth of the shortest deadline among the readouts (1 s, or 0.8 s through a gateway) | they take under a twentieth |
| `STOPPED` | over a tenth of an open run's groups (its `--max-stopped`) have had no owner for 3 s | enough have one again, or the run is told to close |

| Field | Meaning |
|---|---|
| started, stopped | When the run was opened and told to close, by the controller's clock |
| busy: full, overloaded, stopped | How long the signal was up in between. A trigger's pauses for other reasons are not in it. If all nodes were down for over 3 s, or most for over 7 s, that counts as stopped, from the controller's last entry before it. It makes one each second, or each 10 s while no events come. |
| refused: full, overloaded, no majority, closed | Puts that ended so. "Closed" is `RUN_CLOSED`, `EVENT_CLOSED` and `TOO_LATE`. One that is sent again and refused again counts again, and so does one whose reply was lost. |
| in doubt | Puts that ended in `UNKNOWN` |
| event spacing | How far apart the event numbers were, to two digits. It is 0 until some group has had 17 events. |
| unclosed writers | How many C++ and Python writers ended without a close |

The controller stores it, and reading it needs the controller. Java clients and gateways report their refusals about a second
