# Shedding by what a node is owed

**Problem.** The first shedder predicted each batch's wait from its own link's backlog, by blocks of 64 numbers. By its code, each of 400 readouts had its first batch accepted, and light readouts began more events than heavy ones could finish.
At about five times their capacity, three nodes on one core saved no whole event for 12 s.

**Decision.** [A node counts the missing fragments of the events that it has taken](../../docs/flow-control.md#stopping), and decides on each event once. That needs no dense numbers, and replaces the horizon. Near a full buffer, readouts name batches before they send them, and the rest of a put waits at the node.

**The targets are not met.** The onset of an overload [still splits events and can end in doubt](../bugs/onset-of-an-overload-splits-events.md).

## In the model

`OverloadModel` at twice the capacity for 15 s. Each figure is the percentage of saved fragments that are in whole events, from one seed. Most rows change several things, so no change's own gain is known.

| Rules | Dense | Hashed | Three runs | Large | Full |
|---|--:|--:|--:|--:|--:|
| Owed bytes up to 80% of a deadline, falling to 50% | 87.0 | 93.5 | 87.6 | 94.4 | 91.4 |
| 20% is taken, and the other events wait; no horizon | 100 | 100 | 99.0 | 99.4 | 97.7 |
| The same with 30% | 97.5 | 99.6 | 98.1 | 99.3 | 96.2 |
| `3d9a46bd`: 20%, a rate of its own, up to four lists a second | 100 | 99.7 | 99.6 | 100 | a resend |
| **`cb75a6a9`: 65%, falling to 40%; a list a second** | 95.1 | 97.0 | in doubt | 99.3 | 93.5 |

The last row came just before a wider margin for late sends, with which the three runs had no doubt. Far-apart numbers gave the same figures as dense ones.

## What machines showed

The early limit was best in the model, where a packet is cheap and there are eight readouts. On fifteen machines at about 1.08 times the capacity, it was harmful. Lists took a slow node's whole time, and slices of a range cut batches into small puts.

| Two rounds each | Refused puts |
|---|---|
| The early limit, with events waiting up to 65% of their time | 313,000; 99,000 |
| 40%, and a third of the lists | 8,000; 11,000 |
| Never holding back | 19; 0 |

So a node now holds back only what it can't save in time, and takes batches whole. `0bcd3a69` has the design that lost.

## On one host

`workloads/shed-*.json` put three nodes on one core. Each row is one run on a crowded host, whose speed varied over twofold, and the later builds have other changes too. So the rates say little.

| Workload | Build | In whole events, % | In doubt | Received over saved | Last refusal after the overload, s |
|---|---|--:|--:|--:|--:|
| `shed-dense` | `6a3173a6` | 96.9 | 0 | 1.084 | 0 |
| | The early limit | 100 | 0 | 1.044 | 0 |
| `shed-full` | `6a3173a6` | 82.9 | 1,052 | 1.185 | 1.5 |
| | `cb75a6a9` | 93.2 | 157 | 1.043 | 0 |
| `shed-far` | `cb75a6a9` | 97.0 | 0 | 1.033 | 0 |
| `shed-scattered` | `cb75a6a9` | 95.1 | 0 | 1.085 | 0.2 |

With `cb75a6a9`, the loads of `shed-dense`, `shed-runs`, `shed-large` and `shed-lag` were no overload, and all was saved. Raise them with `--scale`. `shed-slow` has no figures yet.

## The margin of a late send

A client sends no batch that has less than four thirds of a round trip left. Without congestion, that margin is a tenth of the deadline at most. A node that only held back counted as congested, even after the trigger had paused. So a burst that had ended lost 192 puts, some with 650 ms left and a round trip of 490 ms. Now it counts only while the readout still makes batches. That seed then lost 10 puts, none before 4.47 s, and seven more seeds lost none.

No margin removed the doubt at an onset. These are runs of the dense, large and lagging shapes.

| Margin | Runs with doubt | Least in whole events, % |
|---|--:|--:|
| **Four thirds of the usual round trip** | 9 of 15 | 82.5 |
| Two round trips | 2 of 9 | 81.7 |
| Four thirds of what the link's unanswered bytes should take, if that is longer | 7 of 15 | 83.5 |

## A slow readout was taken for a dead one

`OverloadScenarioTest.thatFillsTheBuffer` fell just under its 88% after unrelated changes. In its trace one node heard nothing of the heaviest readout's fragments for 65% of a deadline, and gave up some 700 events that lacked only those. That also wore the subdetector's usual bytes away, so the node took far too many new events. That the readout's list lay unread behind its puts is inferred, not traced.

These are seeds 1 to 8 of that shape. The last column is for seeds 1 to 4 at 1.15 times the capacity, with room.

| Rule | In whole events, % | Seeds with doubt | Refused puts near the limit |
|---|--:|--:|--:|
| Every event lapses after 65% of a deadline | 87.8 to 96.3 | 2 | 216 to 1,160 |
| **One with an unnamed fragment lapses after a whole deadline** | 93.5 to 96.3 | 1 | 216 to 1,160 |
| Every event does | 93.2 to 96.9 | 2 | 216 to 1,160 |
| One with a named fragment does | 87.8 to 96.3 | 2 | |
| The budget goes by the last sample of the rate, if that is lower | 93.6 to 99.1 | 0 | 624 to 4,322 |
| The same by the higher of the last two samples | 87.1 to 96.8 | 1 | 656 to 3,971 |
| The same by the last sample, once the node holds back | 89.7 to 96.9 | 2 | |

The rule that was chosen lifts the two bad seeds, and leaves five of the others exactly as they were. Its price is that a dead readout's missing fragments count for longer. With the third row, what it had named would too. The last sample splits the fewest events, but refuses more near the limit, which the machines had already judged. None of this was run on real nodes.

## What failed

- **The horizon** held batches while their node was idle.
- **A client's margin of two round trips** dropped fragments of events that were taken. It is now four thirds.
- **A limit of one second's work spiralled down,** as lists alone took that long, and the measured rate followed.
- **Answering a slow group's batches with "later"** stopped a very slow node for good. Only refusals now wait for the owner's confirmation.
- **Marking all of a list's batches before applying their answers** let one be trimmed in flight. The simulator found it.
- **A node thirty times slower** than the model's still had 90 to 98% in whole events, and some doubt, with the early limit. It was not tried since.
