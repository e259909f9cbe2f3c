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
