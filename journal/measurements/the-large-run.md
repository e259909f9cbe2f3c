# The large run

**Question.** What is the highest rate that the most machines which can be had save without loss, beside a bare pipeline on them, and does the full load level off? Sixty nodes can't say: ranges, links and the worst machine all grow with the size.

## Sixty nodes

`halden-60` on 60 two-core nodes and 30 four-core machines of load, with TLS. The build was `ed90303d` with [the changes for starved nodes](../decisions/signs-of-life.md), slices of a half, and a patch that counted messages.
The steps followed each other on one cluster, each with a kill and a freeze, so the last began with 58 nodes. All were checked, and none had a violation.

The bare pipeline held 34,688 events/s, and failed at 39,904.

| Mean events/s | Of the brief's density | Of the pipeline | Whole | Refused | In doubt | Longest put, ms | Until full copies, s |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 12,000 | 1 | 35% | All | 0 | 0 | 2,592 | 13 |
| 15,960 | 1.33 | 46% | All | 0 | 0 | 3,842 | 35 |
| 24,000 | 2 | 69% | 94.7% | 3,168,313 | 30,324 | 5,195 | 42 |

No step was `ok`, as puts took over 2 s. In the first, 60% of those over 1 s waited for one node, which found itself starved by its host. The last step's bursts were 1.4 times what the pipeline held, and 0.04% of its puts ended in doubt.

The warm-up and the heap's sizing changed after that. Whether two-core machines still start and warm up well was asked of 15 first.
They did, and saved every put at 1.2 times the brief's density, the longest in 2.3 s.

## 360 nodes

The build was `aabc0bfe` with the patch that counts messages. Over 500 machines had been refused before, so 360 were nodes and 140 the load.
All three steps were checked afterwards, and none had a violation. On 340 nodes, 0.16.0 had left 6.7% of its puts unsaved at the density and 60% at the full load, on other machines.

| Mean events/s | 45,000 | 72,000, their share | 100,000 |
|---|---|---|---|
| Events saved whole | All | All | 99.4% |
| Puts refused, and in doubt | 0 | 0 | 1,439,633 and 29,803 |
| Put wait p50 / p99 / max, ms | 175 / 548 / 3,098 | 202 / 796 / 4,063 | 335 / 2,376 / 5,118 |
| The backlog's drain over the input | 1.99 | 1.71 | 1.21 |
| Server CPU, ms an event | 2.38 | 1.84 | 1.80 |

| Target | Result |
|---|---|
| `ok` at the brief's density | Missed. Every put was saved, but the longest took 4.1 s |
| `ok` at the full load; or else 90% of what the machines can move, and under 0.1% in doubt | Not `ok`. Its bursts were 1.16 times the most that the pipeline was tried at. 99.4% of the events were whole, and 0.009% of the puts in doubt |
| A lossless rate of 55% of the pipeline's | **Missed: no tried rate was lossless,** not even 26%. Every put was saved at 42%, and not at 58% |
| Full copies in 60 s | Holds: 13, 15 and 43 s |
| A drain of 1.5 times the input | Holds at the density, and is missed at the full load, with 1.21 |

The pipeline's time ran out before it had failed, so those ratios are the most that they can be. It is also judged more mildly: 0.8% of its puts were late in the last step, and its longest took 3.8 s.

| Puts over 1 s, and unsaved, by what they waited for | 45,000 events/s | 72,000 | 100,000 |
|---|--:|--:|--:|
| The owner | 68,100 | 639,266 | 39,334,477; 1,214,618 |
| A machine of the load | 6,195 | 152,580 | 3,853,020; 244,373 |
| A follower | 19,031 | 63,535 | 1,326,081; 10 |
| A change of owner | 1,746 | 29,121 | 123,299; 3,574 |
| Two bad members | 675 | 12,583 | 31,775; 4,883 |
| A ruling | 2,159 | 120 | 84,258; 1,978 |
| Handovers; of them from a starved node, or back to it | 856; 744 | 635; 556 | 431; 353 |

## What it showed

1. **The longest puts hardly go by the rate.** At 45,000 events/s, five nodes had three quarters of the slow puts that waited for an owner. Among 360, some node is always being robbed, and keeps its ranges for [1.8 s and more](../decisions/ownership-stays-put.md#what-separate-machines-showed). The limit of 2 s can't be met until that is shorter.
2. **At the full load all nodes are short of time.** A burst offers each 45 MB/s, their mean save rate was 40 to 45, and no node stands out among the slow puts. Puts spent 44% of their waits in sockets, and 22% in the readouts.
3. **Forecasts are the largest needless cost.** In such a burst, a node wrote about 460 a second beside 1,500 puts. At 45,000 events/s it was 73 beside 740. So ranges move most when all nodes are busy and moving gains least. Each other kind of client's call or announcement came under 60 times a second.

[A second reading](the-longest-puts.md) bore out neither the first nor the third.

## The manual's figures before this run

### 0.13.0 on 400 nodes

`halden` has 400 readouts and 2,000 workers, here on 100 eight-core machines. It brings 100,000 events/s for 240 s, and twice that in bursts.
The farm starts at 40 s, a node is killed at 42 s, and another is frozen from 162 to 177 s.

| One run, with `--nodes 400` | Measured | Target on 500 |
|---|---|---|
| Puts refused or in doubt, of 960 million | **2.8 million** | 0 |
| Put wait p50 / p99 / max, ms | 216 / 1,260 / **10,301** | max 2,000 |
| The backlog's drain over the input | **1.27** | 1.5 |
| From a node's loss to full copies, s | 31 | 60 |
| Until all groups served after the kill, and the freeze, ms | 526 and 742 | 1,000 |
| Leases lost | 290 | |
| Server CPU, ms an event | 1.47 | |

All but 87,000 of the unsaved puts came in the last 100 s, while [one machine of the load was starved](../bugs/starved-readout-does-not-recover.md).
[The journal](full-size.md) counts them by cause. It also has earlier versions' runs, among them one on 200 nodes that saved every put of their share.

### An early 0.17.0 on 340 nodes

It ran `halden-80s --nodes 340 --scale 0.68` once, which gives each node its share of the full load. The load had 160 four-core machines. A node was killed at 22 s, and another frozen from 42 to 57 s.

| | |
|---|---|
| Events saved whole | 99.8% of 5.44 million |
| Puts refused, and in doubt, of 218 million | **174,954 and 7,524** |
| Put wait p50 / p99 / max, ms | 263 / 1,580 / **5,481** |
| The backlog's drain over the input | 1.53 |
| From a node's loss to full copies, s | 16 |
| Until all groups served after the kill, and the freeze, ms | 653 and 773 |
| Server CPU, ms an event | 1.96 |

[The journal](where-the-time-goes.md) shows where the time went.

## 0.18.0

**Question.** Is any rate lossless at this size, if the steps begin lower, the load has more machines, and [claims yield sooner](the-longest-puts.md)? And where is the bare pipeline's limit, which the first run didn't reach?

The build was `0439a8d6`, with no patch, on 340 nodes and 160 machines of load. [The manual](../../docs/scale.md#the-full-size) has the figures. All five steps were checked, and none had a violation.

| Target | Result |
|---|---|
| `ok` at the brief's density | **Missed:** 0.012% of the puts were unsaved, and the longest took 5.0 s. 0.17.0 had saved all, on other machines |
| `ok` at the full load; or else 90% of what the machines can move, and under 0.1% in doubt | Not `ok`. 96.1% of the events were whole, and 0.015% of the puts in doubt. Its bursts were 1.15 times the most that the pipeline was tried at |
| A lossless rate of 55% of the pipeline's | **Missed: no tried rate was lossless,** not even 17%. Every put was saved at 17% and 32%, but not at 26% and 39% |
| Full copies in 60 s | Holds: 14 to 15 s, and 39 at the full load |
| A drain of 1.5 times the input | Holds up to 56,000 events/s. **Missed** at the density, with 1.45, and at the full load, with 0.95 |
| All groups serve within 1 s of a kill or a freeze | Holds in nine of ten: 0.25 to 1.00 s, and 1.2 s after the kill at the full load |

| Puts over 1 s, and unsaved, by what they waited for | 30,000 events/s | 45,000 | 56,000 | 68,000 | 100,000 |
|---|--:|--:|--:|--:|--:|
| The owner | 51,421 | 143,497; 12,442 | 373,922 | 1,968,586; 21,756 | 97,841,558; 6,943,270 |
| A machine of the load | 3,974 | 8,096; 1,716 | 19,613 | 130,969; 3,574 | 11,692,448; 1,245,365 |
| A follower | 18,737 | 19,382 | 67,956 | 196,431 | 670,528 |
| A change of owner | 6,721 | 7,447; 160 | 34,244 | 43,444; 63 | 90,892; 5,938 |
| Two bad members | 4,097 | 2,480 | 1,448 | 21,065 | 519 |
| A ruling | 253 | 2,433 | 1,508 | 1,604 | 55,735; 14,954 |
| Handovers; of them from a starved node, or back to it | 578; 524 | 605; 532 | 633; 562 | 352; 299 | 334; 251 |

1. **One node spoiled the low rates.** It had 72% of the slow puts that waited for an owner in the first step, and 13,852 of the second's 14,165 refusals. The report rated it at 0.1 to 0.5 of a usual node in those bursts, though its host took only 0.3 of a core. So it stayed fit, kept its groups, and still got ranges, some as a stand-in. [That is filed](../bugs/slow-fit-node-spoils-every-rate.md).
2. **The bare pipeline isn't lossless here either.** Its longest put took 3.8 s at a steady 66,000 events/s, in a step of 7 s, and 2.9 to 6.4 s from 115,000 on. It held 174,000, and again ran out of time before it failed.
3. **No gain shows over 0.17.0,** and the density did worse. These nodes took a tenth more CPU for an event, and a twentieth fewer carried the full load. Each drained 15% less at the density, part of which may be the price of claims that yield sooner. One run each can't tell.

## 0.18.0 on 15 and 30 nodes

**Question.** Do the targets for starved nodes hold on `0439a8d6`, three runs of three, and in turn with 0.16.0?

**No.** Each workload ran once on each of three sets, with 20 machines of load for 30 nodes and 12 for 15. Hosts took 0.13 to 0.29 cores from the median node. No checked run had a violation. [The manual](../../docs/scale.md#starved-nodes) has the ranges.

| `starved-15`, on each set | 0.16.0 with `bunch` | 0.17.0, unchecked | 0.18.0 | 0.18.0 at 1.5 times the load |
|---|--:|--:|--:|--:|
| Puts unsaved, millions | 10.6; 10.1; 8.4 | 4.1; 4.2; 3.0 | 4.3; 5.5; 3.2 | 12.4; 14.6; 11.0 |
| Of them in doubt | 8.5; 8.2; 6.8 | 0.13; 0.09; 0.09 | 0.11; 0.13; 0.11 | 0.13; 0.13; 0.16 |
| Whole events a second | Not counted | 3,336; 3,269; 3,689 | 3,259; 2,855; 3,620 | 2,909; 2,293; 3,434 |

| Target | Result | Why |
|---|---|---|
| A hundredth of 0.16.0's unsaved puts | 0.38 to 0.54 as many, and a sixtieth as many in doubt | These machines couldn't carry the load. [Quieter ones](../decisions/packets-are-the-limit.md) saved 98.6 to 99.7% of the events whole on an early 0.17.0 |
| No fewer whole events at 1.5 times the load, and under 0.1% in doubt | 5 to 20% fewer, and 0.6 to 0.7% in doubt | Not traced |
| `starved-30` is `ok` | 69,000 to 107,000 puts unsaved, the longest 5.1 to 7.1 s | [A robbed node's ranges](the-longest-puts.md#a-robbed-node), and slow nodes beside it |
| `halden-30` at 1.75 is `ok` | 2.2 to 5.2 million unsaved | Its bursts offer a node 56 MB/s, which these didn't save. On quieter machines an early 0.17.0 saved all, in 1.7 to 3.4 s at the longest |
| Under ten handovers there that no fault explains | 7, 50 and 64 | Not traced here. In the large run nine in ten were for nodes that their hosts starved |
| All groups serve within 1 s | After the kill 0.5 to 2.2 s, and after the freeze 0.75 to 16.9 s, in those six runs. Six of the twelve met it | The longest lasted as long as the freeze, so that group probably had the dead node too |
| `crawl` is `ok` | Two of three. The third left 4,360 puts unsaved | Not traced. One of its nodes lost 1.1 cores to its host |
| `two-dead` saves every put that is due over 2 s after the kill | Holds, three of three. Two runs refused 1,024 puts that were due 0.6 s after it | |

0.18.0 saved 2 to 13% fewer whole events than 0.17.0 on all three sets. It ran seven minutes earlier, and minutes differ by more than that, so this neither shows a regression nor rules one out.
