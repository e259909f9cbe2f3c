# Ownership stays where it was planned

**Problem.** On 340 two-core nodes, 0.16.0 made 2,404 loans before the first event and 8,046 in the next 80 s, among 2,720 groups. A node owned from 0 to 24 groups, where 8 is even.
In 70 s with almost no load, nodes turned unfit 280 times. There were thousands of warnings that a peer's "incoming data is lost", with no link cut.

Loans, stand-ins and the choice of follower all chased the same waits, and each move changed the others' input. A handover closes a group, while the other two cost nothing. So loans went, with the weights and the rests that only they needed.
[The old rules](fitness.md) are in the history before `bd27236f`.

## The rules

A group changes owner for a fault, for an order, or to return to the controller's plan. It returns once its planned owner is fit and has room to spare.

A shortage of processor time has two stages:

| Reason | After | Effect |
|---|---|---|
| `SQUEEZED` | 0.2 s | The node is fit. New ranges go to stand-ins, and payloads to other followers |
| `STARVED` | 1.6 s more | It is unfit. It hands over if it has puts or holds events, to a member that is not saturated |

One stage at 1.8 s would have been simpler, but would have left a robbed node its new ranges for that long. That was reasoned, not measured.
A slow disk or link needs no idle member, since its own late entries make the members seem busy.

**What failed.**

- *Idle* first meant a quiesced group, and an idle starved node still handed over. A count of claims, and then each group's own events, each failed `CrawlingMemberScenarioTest`, whose slow node gets no puts.
- The 1.6 s were first counted in observations. A node that is seldom run makes few, and stayed fit for many seconds.

## Links that are only busy

A link counted as lost when the peer's count of its packets had stood still for 3 s. It was then dialled again, which dropped all that it held. Three changes keep waiting data out of that:

1. A receiver raises its count while input of that link waits to be read.
2. It takes that wait off the link's delay and rate, so a slow reader doesn't make a sender's uplink seem slow. This has no figure of its own.
3. The sender times a link by the peer's clock, as far as its word has come. Old word that is read late counts for nothing, and nor does a gap of over a second.

`BusyLinkScenarioTest` slows some of 12 nodes. The figures are packets that called a link stalled, in one run each.

| Slow nodes, and by how much | Before | With 1 and 2 | And 3, with gaps counted as a second |
|---|--:|--:|--:|
| 4, 30 times | 15 | 5 | 0 |
| 4, 80 times | 53 | 7 | 4, and 0 as it is now |
| 8, 10 times | 2 | 8 | 0 |
| 1, 150 times | 10 | 10 | 0 |
| 8, 40 times | 0 | 0 | 9 |
| 12, 80 times | 0 | 0 | 8 |

In a trace of the fifth, single turns took up to 10 s, which is why gaps now count for nothing. The first guess had been the receiver alone. A trace of the third showed a sender whose newest word was 2.9 s old.

## On real processes

Nine nodes, 200 readouts and bursts, on a shared machine, in one run each. All are deep overloads, in which most events were not saved whole. The later builds have other changes too.

| | Build | Handovers | "Incoming data is lost" | Nodes that blamed their own links |
|---|---|--:|--:|--:|
| All on one core, 2,500 events/s, no fault | 0.16.0 | 86 | 1, while starting | 0 |
| | `bbc22ecc` | **0** | **0** | 0 |
| On two cores, 2,000 events/s; two nodes run a twentieth of the time | 0.16.0 | 111 | 25 | 1 |
| | `bd27236f`, without loans | 39 | 30 | 2 |
| | `bbc22ecc`, with the links' changes | 54 | 18 | 0 |

In the last run no group left an unfit owner. The two nodes were silent for seconds, lost their groups by election and were replaced, and groups moved by the plan afterwards.
Fourteen of its warnings were about those two, and the other four came in the second after the run had closed. **They are not explained.** The guess is that links which were dialled again after 2 s of silence waited to be accepted.

## What separate machines showed

On 340 machines a kill and a freeze came with 1,391 handovers, which nobody could trace. Nodes now recall their decisions, and the benchmark counts them by reason. The logs of `starved-15` had four false verdicts:

| Verdict | Cause | Now |
|---|---|---|
| `STARVED`, on nodes with 45 to 58% of a core | A dip of 150 ms began it, and only 70% ended it | One limit: 0.4 of the neighbours' share |
| Most clients are cut off, for ten minutes | The clients of a robbed node complained | No such verdict until 10 s after a shortage |
| A slow disk, for a second after a theft | Starved threads had timed the syncs | Those don't count |
| Incoming data is lost, while a cluster forms | A node that waits to join sent by address only, which confirms nothing | It pings those that it hears |

In two later runs there, 30 of the 31 verdicts were on the robbed nodes, and the other on one with 28% of a core. The 340 machines were not run again.

On one host, nine nodes that shared two cores at 400 events/s made no verdict. `crawl.json` was `ok` in two runs of three; the other saved every put, the longest in 2.9 s. Its 1 to 8 unexplained handovers, where they were traced, followed the controller's new plan after the kill.

**A robbed node still keeps its groups for 1.8 s,** and with them the ranges that were ruled before. With 0.5 s, the model's longest put fell from 4.7 and 5.0 s to 2.1 and 2.0, and 15 machines saved 327,000 events whole in place of 282,000, in one noisy pair.
It stays, so that no brief trouble moves a group. Letting it hand over to a busy member that waits half as long gained nothing in the model.

Behind the single queue of `tools/tunnel-bench`, slow nodes still get verdicts of long round trips or a slow uplink in a burst, and their groups return after it. There the probes do wait behind data. Those logs of real machines had none.

## What is weaker

- [A fit node that can't carry its share](../bugs/small-cluster-waits-for-a-slow-node.md) is relieved only by stand-ins, so not under seven nodes. With them its puts take up to 0.56 s in the simulator, where loans left 32 ms.
- A robbed node keeps its groups for 1.8 s, and not 0.3.
- A node with between a third and half of a core is now fit, so under seven nodes nothing relieves it.
- Without rests, a node that is robbed again and again gives and takes its groups each time.
