# The urgent thing first

**Problem.** On 60 two-core nodes, 0.5.0's longest puts (4 to 5 s) all came from the failover of a frozen node in a burst. A
trace of one showed ten waits in a row, each for a long turn of some node's loop. The loop read every ready socket, a range of
10 MB from 400 links, before it looked at a timer, a vote or a finished sync.

All figures here are from separate two-core virtual machines with TLS, 400 readouts and 200 events/s a node. Sets of machines differ,
so a row compares well only with rows of its set. The four steps that were removed have been measured one by one only [in a model](../measurements/failover-steps.md).

## First, slow puts explain themselves

Clients and nodes keep the stages of their slowest puts, and nodes those of their elections. The report joins them in a sentence each.
Every later finding began with such a sentence. The commonest, "sent at 16, arrived at 1296", said that the time goes before the node
reads the put, so no figure taken inside the node could have shown it. That led to [the measure of load](one-measure-of-load.md).

## Short turns, and fewer steps

| `failovers-30` | Set | Until a group serves, p50 / p90 / max, s |
|---|---|---|
| 0.5.0 | 1 | 1.2 / 2.6 / 4.2 |
| A trial: 16 sockets a turn, peers' control links first | 1 | 0.7 / 1.2 / 2.0 |
| ... and the follower with the longer log stands when the other asks | 1 | 0.6 / 0.9 / 1.0 |
| `49c6fa5`: the scheduler, and all the steps below; three freezes | 2 | 0.31 to 0.59 for all groups |

The scheduler leaves input in its socket, and reads links by class in slices of 2 ms. It replaced the order that the transport, `Admission`,
`ReadThrottle` and `DiskPriority` each had a part of. Timeouts follow the clock, and a node reads its peers before it takes the ticks that it missed.

| Step removed | How |
|---|---|
| The better follower waits for its own timer | A pre-vote request from a shorter log counts as a pre-vote for the longer |
| The first append is rejected | A vote carries the voter's log position |
| Readouts ask for the owner | A new owner tells the readouts that have greeted it |
| Puts are sent back while the first entry commits | They are held, against the sender's credit |

The adaptive timeout, which followed each peer's delays and could reach 0.75 s, gave way to `LeaderSilence`: twice the longest
recent silence of a living leader, and 0.4 s more at most.

## What went wrong on the way

- **One read a turn starved puts.** At first puts shared a slice with other owners' entries, and were sure only of one read. With 400
  links that is 400 turns, and puts took 4.5 s although every election was quick. Puts now have a slice of their own.
- **A thawed node got its groups back too soon.** Its readouts had hung up, and 400 handshakes came with the first range: 2.0 s.
  Readouts now greet any node that they have no link to, and a node gets a group only once three quarters of them have.
- **The greeting was first sent only on a link that it opened.** A link that a search for an owner had opened went without,
  so a node could seem to have few readouts for good.
- **A return that was decided anew four times a second never happened.** The decision flickered, and the preferred owner was dropped as a follower
  before it held every payload. A decision now stands for 3 s.
- **Announcements are no substitute for asking.** To save polls, a client stopped asking replicas that would announce a new owner. But the controller
  announces nothing, and nor does an owner that is in office already. The audit found an operator that never opened a run again. Such replicas are
  now asked, only more seldom. The restarts below ran with the faulty rule.

## A restart of all nodes

All are killed under half the load, and started a second later. The time runs from when the last one listens until no put is refused
and each second's p99 is under 1 s. One run each.

| Change | Nodes | Normal after, s |
|---|---|---|
| 0.5.0, counted from the start and not from listening | 30 | 31 |
| The scheduler and the quicker election | 30 | 13.9 |
| The warm-up gives way to a readout's greeting. It had run for 8 s beside the elections | 12 | 16.7 |
| ... and the optimising compiler at nice 15 | 12 | 12.0 |
| ... or both compilers at nice 8, which was kept | 12 | 9.9 |
| The warm-up gives way; readouts' handshakes get a slice; no polls of nodes that will announce; no lending in the first 10 s | 30 | 12.0 |
| ... and both compilers at nice 8 | 30 | 10.2 |
| ... without the ban on lending, on other machines | 30 | 13.6 |

The machine is saturated throughout: the loop gets 0.45 of a core, the process's other threads 0.55, and the tunnel and the host the rest. The
median put is normal after 5 s. The tail is the nodes that came up first, which win twice their share of elections. The ban on early lending was dropped again for that reason, and because it also spared a slow node of a new cluster; the last row shows no gain from that. Three nodes had also lent all their groups for ten minutes, since slow handshakes looked like a node that
clients can't reach. That verdict now waits while clients are still arriving.

[A later entry](restart-of-all.md) traces what remained.

## The rules of 0.12.0

Some have changed since. [The manual](../../docs/README.md) and the code have today's.

One thread makes all of a node's decisions. A single range brings it 10 MB on 400 links, and a vote must not wait behind that.
Where there are cores to spare, other threads read, check and send the payloads.
The deciding thread works in *turns* of a few milliseconds. What it has no time for stays in the socket. Each turn reads links by priority:

1. Peers' heartbeats, votes and acknowledgements. These have links of their own. Then peers' handshakes.
2. Workers' calls, such as renewals and verdicts.
3. Other owners' entries. Their puts are already under way, so they get up to four times as long as new ones.
4. New puts.
5. The handshakes of new clients, readouts first.

Every priority gets at least one read in each turn, so none starves.
