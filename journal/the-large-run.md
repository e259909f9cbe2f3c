# The large run

**Question.** What is the highest rate that the most machines which can be had save without loss, beside a bare pipeline on them, and does the full load level off? Sixty nodes can't say: ranges, links and the worst machine all grow with the size.

## Sixty nodes

`halden-60` on 60 two-core nodes and 30 four-core machines of load, with TLS. The build was `ed90303d` with [the changes for starved nodes](signs-of-life.md), slices of a half, and a patch that counted messages.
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

[The manual](../docs/scale.md#the-full-size) has the figures. The build was `aabc0bfe` with the patch that counts messages. Over 500 machines had been refused before, so 360 were nodes and 140 the load.
All three steps were checked afterwards, and none had a violation. On 340 nodes, 0.16.0 had left 6.7% of its puts unsaved at the density and 60% at the full load, on other machines.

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

1. **The longest puts hardly go by the rate.** At 45,000 events/s, five nodes had three quarters of the slow puts that waited for an owner. Among 360, some node is always being robbed, and keeps its ranges for [1.8 s and more](ownership-stays-put.md#what-separate-machines-showed). The limit of 2 s can't be met until that is shorter.
2. **At the full load all nodes are short of time.** A burst offers each 45 MB/s, their mean save rate was 40 to 45, and no node stands out among the slow puts. Puts spent 44% of their waits in sockets, and 22% in the readouts.
3. **Forecasts are the largest needless cost.** In such a burst, a node wrote about 460 a second beside 1,500 puts. At 45,000 events/s it was 73 beside 740. So ranges move most when all nodes are busy and moving gains least. Each other kind of client's call or announcement came under 60 times a second.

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

All but 87,000 of the unsaved puts came in the last 100 s, while [one machine of the load was starved](bugs/starved-readout-does-not-recover.md).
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
