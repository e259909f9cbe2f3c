# Five hundred nodes

`halden` ran to its end for the first time, at `83b067a`, on 500 two-core nodes and 230 machines of load. [Scale](scale-results-0.6-to-0.11.md#the-full-size) has the figures.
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
from the controller's owner showed a wait of 3.4 s a second later, and gave up six groups. `6116131` counted only the time since the node got the group's first put. But the overload detector read the same load,
and `AdmissionTest` showed that it then sheds later. The runs of `1d5976a` had that change. Now the detector alone goes by the whole wait. That fix was not measured alone.

**3. Neighbours were slow together.** The ring followed the zones' names, and machines with close names lose time to their hosts together. At 25 s, six nodes
numbered 267 to 281 waited 0.7 to 1.6 s, and a put 2.7 s. Such an owner has no quick follower to turn to. A new cluster's ring now scatters the names.

None of these fixes has run at this size. [A later entry](../decisions/relief.md) goes on from here.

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

It has a price. After [a restart of all](../decisions/restart-of-all.md) it made 216 handovers, and it is suspected of [collapses on three saturated nodes](../decisions/lasting-overload.md).
So cold nodes get no groups, and each receiver gets one at a time, and at most one over its cap. Those limits were not measured alone.

## Shedding less, in a model

**Shedding less doesn't shorten the longest put, and no rule that was tried clearly does.** Earlier returns may take a tenth off the p99.

`FlowModel`'s case `STOLEN` has 30 nodes of eight groups, and four bursts of 5 s, 15 s apart. Speeds and stolen CPU are drawn from the quantiles of the run above.
The cost of a byte and the harm of a stolen core were fitted to its waits, so the first two rows prove nothing by themselves.

| In bursts | 500 machines | The model |
|---|--:|--:|
| A node's wait: p50, p90, p99, ms | 91, 228, 584 | 105, 250, 650 |
| Nodes that wait over 1 s | 1.3% | 1.4% |
| Nodes at the cap | A third | 45% |
| Loans that overwhelmed owners made | Two thirds | Four fifths |
| Changes of owner, for each node and burst | 0.8 | 3.4 |
| The time to read a range, ms | 41 | 105 |

So it has the crowding and the long puts, but four times the handovers. Its stolen CPU is independent from node to node, and is drawn anew every 1 to 6 s.
That leaves less to gain from remembering a slow node than real hosts may.

The first row of each table has geometric means. The others have the change in percent, seed against seed, with its standard error.
Seeds 1 to 4, which have 16 bursts:

| Rule | Longest put | Longest in a burst | p99.9 | p99 | Changes of owner | Bursts over 2 s |
|---|--:|--:|--:|--:|--:|--:|
| As on 500 nodes (`f4b9add`) | 2.62 s | 1.78 s | 1.57 s | 0.79 s | 368 | 4 |
| No handovers for load (`2b586d6`) | +21 ± 11 | +7 ± 9 | +36 ± 24 | +34 ± 20 | −98 | 7 |
| No rule for the overwhelmed (`a574ccf`) | +34 ± 3 | +20 ± 5 | +65 ± 12 | +58 ± 12 | −77 ± 14 | 8 |
| A quarter at a time (`8bf338d`) | +1 ± 15 | −9 ± 6 | +0 ± 13 | +3 ± 4 | −21 ± 9 | 4 |
| *Present:* overwhelmed by the present wait only (`c125fbd`) | +2 ± 5 | −5 ± 5 | −8 ± 3 | −1 ± 4 | −16 ± 10 | 4 |
| No return at once from over the cap (`430bf91`) | −8 ± 14 | −4 ± 6 | −3 ± 8 | +5 ± 4 | −39 ± 9 | 4 |
| A cap of 16 (`5a3a817`) | −13 ± 17 | −5 ± 8 | −4 ± 6 | +12 ± 4 | −15 ± 8 | 4 |
| Followers not chosen by load (`8ec0961`) | +17 ± 6 | +21 ± 4 | +22 ± 4 | +33 ± 5 | +61 ± 8 | 8 |
| Load not weighed by bytes (`31c10f3`) | −7 ± 6 | −6 ± 8 | −5 ± 9 | +3 ± 8 | −16 ± 18 | 6 |
| *Early:* a lender takes groups after 5 s, not 60 (`1d891a6`) | −4 ± 5 | −10 ± 5 | −16 ± 4 | −8 ± 5 | +8 ± 7 | 5 |
| Early, and the last period's put time (`1da6722`) | +7 ± 13 | −1 ± 4 | −3 ± 11 | −1 ± 5 | +2 ± 4 | 4 |
| Early, and *fading:* an idle put time halves in 3.5 s, not 35 (`e3fe29a`) | −19 ± 7 | −18 ± 10 | −16 ± 10 | −9 ± 4 | +6 ± 9 | 4 |
| Early, and *eager:* shed after one period, not two (`6295c5d`) | −20 ± 4 | −13 ± 4 | −20 ± 6 | −12 ± 3 | +33 ± 7 | 3 |
| Early, present (`60bd890`) | −3 ± 4 | −13 ± 5 | −22 ± 7 | −11 ± 5 | −9 ± 14 | 4 |
| Early, present, a cap of 12 (`2f635f3`) | −4 ± 12 | −9 ± 2 | −13 ± 7 | −6 ± 5 | −5 ± 8 | 3 |
| Early, present, eager (`1a1c8e6`) | −12 ± 9 | −18 ± 5 | −13 ± 3 | −11 ± 2 | +26 ± 6 | 3 |

Three of the best combinations then ran on seeds 5 to 13, which had no part in choosing them, and have 36 bursts:

| Rule | Longest put | Longest in a burst | p99.9 | p99 | Changes of owner | Bursts over 2 s |
|---|--:|--:|--:|--:|--:|--:|
| As on 500 nodes (`f4b9add`) | 2.33 s | 1.62 s | 1.39 s | 0.80 s | 422 | 7 |
| Early, present (`60bd890`) | +1 ± 9 | −3 ± 7 | +1 ± 7 | −4 ± 4 | +2 ± 7 | 9 |
| Early, present, eager (`1a1c8e6`) | −4 ± 10 | −6 ± 7 | −9 ± 6 | −9 ± 2 | +27 ± 4 | 7 |
| Early, present, fading (`d2d758a`) | −6 ± 6 | −3 ± 6 | −11 ± 6 | −12 ± 3 | −4 ± 6 | 6 |

- **The rule for the overwhelmed earns its handovers.** Without it the p99.9 is two thirds longer.
- **Followers should be chosen by load.** [The smaller model said otherwise](flow-rules.md#in-the-node). Its speed meter took no account of the shrunken puts, so the time to read a range came out many times too long.
  That may be why. The meter now scales, and those trials were not run again.
- **Four seeds misled.** "Early, present" gained 22% at the p99.9 on them, and nothing on nine others.
- With early returns and fading, 27% of the nodes stand at the cap. It has not run on machines, or with a node that stays slow.
- Four of the 100 runs left 4 to 92 puts unsaved, which was not traced: a quarter at a time, no return at once, no handovers, and the last period's put time.
