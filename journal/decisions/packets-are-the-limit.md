# Why an overload levelled off so low

**Problem.** With [the intake](intake.md), fifteen two-core machines saved 249,000 of `starved-15`'s 384,000 events whole. An earlier trial had saved 360,000 and more. Was that the machines, the intake, the repairs, or something else?

**Answer.** A node on such a machine is limited by packets, and a slow one drew the most. Besides, the benchmark sent each range in two parts, and that set of machines was slow.

All runs had 400 readouts and TLS. Each figure is one run. **The hosts' noise is as large as most effects:** one build left 7,000 puts unsaved on one set, and 130,000 on another.

## Finding it

A throwaway patch logged each node's bytes, calls by kind, packets and threads, once a second. This was the first set of 15 machines.

| Guess | Trial | Whole, thousands | Verdict |
|---|---|--:|---|
| | The intake, without the roll call | 266; 248 | |
| The earlier trial's rules are better | That trial's build, without its horizon | 108 | Wrong. It collapsed here, so its machines had been quicker |
| Repairs crowd puts out | No fetch but for a waiting caller | 246 after 75 s, against 251; 283 | Not the cause |
| A slow group takes all credit | Each group's unanswered bytes | | Seldom. A node held 2 MB of its window of 30, and the rest was in the network |
| One method takes the time | A profile of all nodes | | No. None but the socket's own calls had over 4% |

A saturated node moved about 10,000 packets a second, whether it saved 40 MB/s or 14. Half were TCP's bare acknowledgements, so a call costs four.
After a kill and a freeze, a node got as many other calls as puts: comparisons, lists of held batches, and questions about owners. On a node with half its processor, lists alone took nearly all of it.

## What each change gave

| Change | By itself | Kept |
|---|---|---|
| Bunches that go by event numbers, `a366e8ca` | Half the puts for the same events. **This changed the benchmark, and not evbuf.** With 1% of the numbers skipped, each bunch had lain across two ranges | Yes, also for 0.16.0's runs below |
| Holding events back from 30% of their deadline, `3d9a46bd` | At 1.08 times the capacity, with that limit raised to 65%: 313,000 and 99,000 puts refused. With lists a third as often, and twice the work taken at once: 8,000 and 11,000. Never holding back: 19 and 0 | No. [It now begins late](shedding.md) |
| Never holding back, with faults | 89% of the puts were saved, but only 77% of the events whole | No |
| [Fewer questions](needless-calls.md) | Not measured alone on machines | Yes |
| One forecast for a range, `1bb5c25c` | Not measured alone. A slow home's repeated question had repeated it to every readout | Yes |
| Forecasts that wait for a link's next reply, `8de88e16` | Nothing, in three pairs of bursts | No |
| A link's answers held together for 150 ms; that and Nagle's rule in the client; turns 15 ms apart | Of 50,000 events in a burst, 45,000 and 46,000; 45,000 and 41,000; 47,000 and 38,000 were saved, against 45,000 and 44,000. They were throwaway switches | No |
| Copies wait while puts do, `b69de083` | Not measured alone. They had taken a quarter of the bytes of nodes whose puts waited for 3 s | Yes |
| A starved node hands over to busy members, `e99fd08d` | Not measured alone. In a burst no member had room to spare, so its groups had left one by one, over 2.5 s | Yes |
| A handover after 0.3 s of starvation, not 1.6 | 327,000 whole against 282,000, in one pair. The model's longest put halved | No: a group is to move only for a trouble of seconds |
| Credit that lasts 5 s, and a rate that moves by ratio | Not measured alone | Yes |

**Copies that wait are a trade.** After a node's death, a payload may now have one copy for up to 45 s, while puts wait for 0.7 s or more at its other nodes. A refused put is lost for certain, and such a payload only if a second node fails meanwhile.

## The width of a range

Wider ranges [take fewer packets](fewer-packets.md), and 512 was the default from `507af975`, and 256 from `71ed0f3f`. **That was a wrong guess.** Its evidence had come from the split bunches, and from bursts without a fault.
A range of 512 is most of a second's work for one node, and four times as much is stranded on a node that is robbed. Thirty machines, with 24 for the load:

| Width | `halden-30 --scale 1.75`: unsaved | Put p99 / max, ms | Nodes' CPU, ms | `starved-30`: unsaved | Put p99 / max, ms |
|--:|--:|--:|--:|--:|--:|
| 128 | 0 | 1,003 / 2,248 | 1.23 | 0 | 1,491 / 3,757 |
| | 0, and `ok` | 861 / 1,690 | 1.21 | 0 | 1,625 / 4,263 |
| | 0 | 1,035 / 3,357 | 1.23 | | |
| 256 | 18,345 | 1,105 / 4,590 | 1.14 | 0 | 1,603 / 4,816 |
| | 0 | 1,136 / 4,304 | 1.12 | | |
| 512 | 18,480 | 1,791 / 4,048 | 1.13 | 17,945 | 2,404 / 5,051 |

So 128 is the default again. In a deep overload it saves less: 406,000 events whole, where 512 saved 449,000 and 469,000. But the lossless rate goes by the slowest put.

## Where that leaves `starved-15`

Those thirty machines, as two sets of 15. They were much quicker than the first set. The builds did not strictly take turns: 0.16.0's runs came in the first 35 minutes, and those with ranges of 128 in the next 25.

| Build | Set | Whole, of 384,000 | Refused | In doubt | Most unread, MB | Received over saved |
|---|---|--:|--:|--:|--:|--:|
| 0.16.0 | A | 268,128 | 423,749 | 1,593,510 | 451 | 1.40 |
| | B | 364,252 | 75,207 | 219,296 | 312 | 1.13 |
| | B | 321,461 | 200,723 | 775,889 | 352 | 1.25 |
| Ranges of 128 | A | 378,670 | 98,511 | 31,845 | 59 | 1.05 |
| | A | 381,942 | 1,870 | 28,006 | 70 | 1.05 |
| | B | 380,877 | 4,290 | 3,445 | 56 | 1.04 |
| | B | 382,912 | 1,785 | 4,913 | 53 | 1.05 |
| At 1.5 times the load, of 576,000 | A | 405,940 | 5,784,888 | 131,813 | 65 | 1.06 |
| Ranges of 256 | A; B | 382,504; 378,471 | 5,006; 127,927 | 27,302; 42,783 | 63; 81 | 1.04; 1.05 |
| Ranges of 512 | A | 379,820; 365,951 | 45,469; 392,656 | 26,959; 71,949 | 106; 77 | 1.04; 1.06 |
| | B | 381,339; 379,606 | 25,805; 88,515 | 35,512; 12,449 | 86; 59 | 1.04; 1.04 |

The runs at the stock load with ranges of 128 and 256, and all on 30 nodes, were checked, and had no violation.

| Aim | Result |
|---|---|
| A hundredth of 0.16.0's unsaved puts, three times of three | Missed. It is a 15th to a 146th, by which runs of a set are paired |
| No fewer whole events at 1.5 times the load | Holds, in one run |
| Under 0.1% in doubt there | Missed: 0.57% |
| `halden-30 --scale 1.75` is `ok` | One run of three. The others saved every put, but took over 2 s |
| `starved-30` is `ok` | Missed. Every put is saved, but the longest take 3.8 and 4.3 s. On other machines, 0.13.0's took 2.5 and 3.0 |
| Under 10 handovers that no fault explains | Missed: 46 to 111. Most follow a node that found itself starved, presumably by its host, and its groups' return. Some follow a new plan |
| All groups serve within 1 s of a kill or a freeze | On 30 nodes, in five faults of ten. The slowest took 1.5 s there, and 3.9 s on 15 |

## What is left

1. **A robbed node keeps the ranges that are already ruled to it** for 1.6 s, and then takes a second or more to hand over. That makes the longest puts of `starved-30`.
2. Such a node writes up to 700 signs of life a second, which may be all that it can do.
3. While a learner is filled, its group sends each payload to every member. Followers' bytes then rose to 1.5 times the puts'.
4. [Slow writes widen the windows](../bugs/overload-on-slow-disks-ends-in-doubt.md), as slow syncs should.
