# Five hundred nodes

`halden` ran to its end for the first time, at `83b067a`, on 500 two-core nodes and 230 machines of load. [Scale](../docs/scale.md#the-full-size) has the figures.
It gave no wrong answer, and was not lossless. The same code had just been `ok` four times on 60 nodes, with no put over 1.02 s.
The procedure took 2 minutes from the start of the programs to the first event, and every machine reached every node.

## What went wrong

The nodes logged their load each second. These are the nodes whose wait passed 1 s, in each period of 20 s:

| From second | 0 | 20 | 40 | 60 | 80 | 100 | 120 | 140 | 160 | 180 | 200 | 220 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Nodes | 0 | 4 | 5 | 18 | 15 | 5 | 7 | 11 | 4 | 5 | 2 | 1 |
| The longest, s | 0.8 | 1.6 | 1.5 | 3.4 | 1.7 | 1.7 | 1.3 | 1.5 | 1.2 | 7.6 | 1.4 | 6.1 |

**1. The controller's owner couldn't hand its groups over.** The ten slowest puts were all there, in the two bursts that left puts unsaved. It was a slow machine
with nine groups, and lost 0.4 of a core to its host. A group goes only to a node with three quarters of the owner's clients. But every client that asks the controller
listens to it: by inference some 630 here, against 400 elsewhere. On 60 nodes it had 423. Its groups began to leave 5 s after the last put, when that rule lapses.
It did lend once, at 65 s, which is unexplained.
Now only the clients that put count. `SlowNodeScenarioTest` fails without that.

**2. One slow node made others look slow.** A put's wait in the client counted toward the load of whichever node got it in the end. A node that took a group
from the controller's owner showed a wait of 3.4 s a second later, and gave up six groups. **This is not fixed.** `6116131` counted only the time since the node got the group's first put. But the overload detector reads the same load,
and `AdmissionTest` showed that it then sheds later. The runs of `1d5976a` had that change.

**3. Neighbours were slow together.** The ring followed the zones' names, and machines with close names lose time to their hosts together. At 25 s, six nodes
numbered 267 to 281 waited 0.7 to 1.6 s, and a put 2.7 s. Such an owner has no quick follower to turn to. A new cluster's ring now scatters the names.

Neither fix has run at this size.

## Still open

- Puts waited over 2 s in 9 of 12 bursts. The three causes explain the worst, but the report names only the ten slowest puts, and all were of the first.
- There were 5,063 handovers, 130 to 360 for load in each burst after the first two. Two thirds of those came several at a time, from overwhelmed owners, and 346 nodes lent something.
  Such an owner often goes from ten groups to two or none, and has them back a minute later. So a third of the nodes stood at their cap of ten.
  Of 77 waits over 1 s, 30 were on a node with nine or ten groups, and in the median its host took a third of a core. Shedding less may be better.
- Workers got half as much in a burst as on 60 nodes: 160 events/s a node, against 330. So the backlog drained at only 1.4 times the input.
- The benchmark's workers have the operator's role, so their handshakes rank with readouts'.

## An overwhelmed owner

A machine that lost 0.8 of a core kept its last group, whose puts took 1.2 s. One follower was at its cap, and the other had lately lent a group.
Others shed one group in 0.4 s, which is too slow in a burst. Now an owner whose puts take over 360 ms, and 2.5 times the usual, hands over half its groups at a time.

Eight of 30 nodes lost half of both cores to a real-time process, each for 12 s from 1 s into a burst. One run each, on the same machines:

| | Longest put, s | Claim order p99, s | Handovers |
|---|--:|--:|--:|
| One group at a time | 2.34 | 4.6 | 65 |
| Half at a time (`41f7ff1`) | 1.74 | 2.9 | 102 |

It has a price. After [a restart of all](restart-of-all.md) it made 216 handovers, and it is suspected of [collapses on three saturated nodes](lasting-overload.md).
So cold nodes get no groups, and each receiver gets one at a time, and at most one over its cap. Those limits were not measured alone.
