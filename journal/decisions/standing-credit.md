# Less credit on a saturated node: tried, and not released

**Problem.** [340 nodes collapsed](../measurements/full-size.md), and [30 at scale 1.75](../measurements/thirty-starved-machines.md) did worse than with 0.9.1.
On one host, less credit let slow nodes save about twice as many whole events at 1.3 times their capacity, and four times as many at twice.
**But it did worse in bursts on 30 machines, and in the model, so the rules stay as they were.**

## The collapse on one host

It takes slow nodes and many readouts. Four nodes on two cores, with 160 readouts, saved 3,000 events/s and collapsed at 3,600. Each then takes 60 MB/s, about as much as one of the 30 did.

1. **The backlog lay in the sockets.** 160 standing credits are 41 MB. A trace showed waits of 1 to 2 s beside an empty queue and 1 to 6 MB in the log. There puts can be neither ordered nor shed,
   and a client's question about a late batch waits behind them. So puts ran into their deadlines, each readout's for other events.
2. **A range couldn't be shed once a light readout's put waited in the node.**

## The candidate

In `77a17380` a node whose puts wait longer than `Load.FULL_MS` gives no standing credit. An event can be shed until it enters the log. That is one rule more, one condition fewer, and no new constant.
[0.11.0 had dropped](overload-levels-off.md) a similar rule, on the evidence of a model with eight readouts.

## Method

Clusters ran side by side on 32 EPYC cores for 30 s, with files in memory and no TLS. `f259bcd8` has the switches, the trace and the scripts. No run that was checked had a violation.
*Slow* is the cluster above, with four cores of load. *Quick* is three nodes with two cores each and 40 readouts, which held 8,000 events/s before and after.
Figures are events a second that were **saved whole**. The count of finished events is no good here, as it includes incomplete ones.

The host's speed drifted. Slow nodes once held 4,000, and in the last three of eight rounds everything was slower. A star marks those runs.

| | Slow, offered 4,000 | Its puts in doubt, thousands | Slow, 6,000 | Quick, 11,000 |
|---|---|---|---|---|
| Before | 1,655; 2,269; 1,036* | 717; 427; 1,179* | 527; 302* | 7,784; 8,325; 5,162* |
| No standing credit past 180 ms | 2,874; 1,634* | 16; 179* | 1,496* | |
| **That, and shedding what waits** | 3,210; 4,000; 1,766* | 2; 0; 117* | 2,279; 2,211; 1,148* | 8,299; 7,658*; 4,772* |
| Those, a share of only what is saved in 0.25 s, and workers that don't yield to an overload | 2,798; 3,144 | 1; 0 | 1,689* | |

Fewer were finished within the 30 s, as a backlog remained. At 4,000 that was 1,034 to 2,002 a second before, and 1,363 to 3,938 after. At 6,000 it was 347 to 588, and 1,130 to 2,143.

Bursts of 4,400 events/s for 5 s in 20 are at the slow nodes' limit. They were lossless in three runs of three before, none starred, and left 267 puts unsaved on another host.
After, they were lossless in two, and **a starred run left 278,000 puts unsaved.**

## Why it is not released

| `halden-30` at 1.75, on separate machines | Refused puts, in each run |
|---|---|
| The old rules | 0; 0; 988; 0; 5,909; 643 |
| `77a17380`, with changes to the client that were tried at the same time | 0; 366,083; 0; 6,221 |
| `9a059ae3`, which is *tight* below | 25,894; 1,789,539; 1,951; 3,270 |

It also failed both of `OverloadModelTest`'s overloads. Finished a second:

| Load | The test's limit | Before | `77a17380` |
|---|--:|---|---|
| Twice the capacity, six seeds | 2,132 | 1,999 to 2,418; one fails | 1,935 to 2,309; two fail |
| 1.3 times, two seeds | 2,288 | Both pass | 2,346; 2,215. Both save too few whole |

Perhaps a small credit idles a node that could just have borne the burst. That is untraced, and neither result says which half of the change costs.

## What else was tried

Single runs on two other hosts. The old rules gave no figure there: the load generator stopped at its bound on memory, or ran out of time. On the first host the warm-up was an overload itself, which spoilt each run's start.
All rows shed what waits.

| Slow nodes | First host, 5,000 | Second, 4,000 | Second, 6,000 |
|---|--:|--:|--:|
| Nothing else | 215 | | |
| `6105d9b6`: a busy node scales its credit to what it saves in 0.5 s, and workers don't yield | 681 | | |
| The same with 0.17 s | 1,601 | 1,980 | 1,017 |
| 0.9.1's rule: no standing credit while puts are queued or the node is overloaded | | Out of time | 1,234 |
| That, and a batch never gives its credit back | 1,596 | | |
| *Tight:* a busy node gives no standing credit and shares 0.25 s, and workers don't yield | | 1,808 | 1,204 |
| Tight, but workers yield | | 1,693 | 1,550 |
| Tight, and a batch never gives its credit back | | 1,889 | 1,325 |
| Tight, and the window never narrows | | 1,558 | 1,166 |
| Tight from a wait of 200 ms | | 2,195 | 1,176 |
| That, with earlier and longer shedding | | 2,119 | 1,225 |
| That credit, and new events are refused as they arrive, not held | | 1,766 | 1,060 |
| Such refusals with the old credit, in five forms | 318 to 1,260 | | |

- **When the credit falls matters more than how far.** A node is busy only after a wait of 1 s, when its sockets are full. *Tight* also left 39,000 puts of the bursts unsaved, and none when it began at 200 ms.
- **`GroupSender.STUCK_MS` adds doubt, and costs few events.** Without it, *tight* left 16 puts in doubt and not 24,000. It stays, since one stuck group would otherwise block its node's others.
- **A wrong guess:** that shedding came too late, or that holding back light readouts idled the nodes. Changing either gained nothing once the credit was small.
- `6105d9b6` has the earlier trials of its rules, in `journal/credit-follows-the-log.md`.

## What is left

- The collapse itself. Shedding what waits did not end it alone.
- Quick nodes still finish 3,700 to 7,600 events/s of 11,000, with a backlog of 40,000. Credit is not their trouble.
- Each link may always have one batch under way. With thousands of readouts that alone may be seconds of work, which 160 can't show.
- The smaller share left the fewest puts in doubt. But it takes two more rules, and can't grow while a commit takes longer than 0.25 s.
