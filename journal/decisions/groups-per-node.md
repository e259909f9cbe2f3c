# Groups per node

With more groups a dead node's work spreads over more survivors, and there are more heartbeats and elections. Single 10 s
runs of `steady` at 3,000 events/s, on three nodes on the busy machine:

| Groups | Server CPU, ms per event | Put p50 / p99, ms | Elections, with no fault | Load average |
|---|---|---|---|---|
| 1 | 1.13 | 18 / 55 | 0 | 24 |
| **8** | 1.10 | 31 / 114 | 0 | 51 |
| 32 | 1.10 | 59 / 496 | 34 | 19 |

CPU doesn't depend on it, because a range goes to one group at a time and groups share packets and syncs. In the run with 32
the load generator itself was up to 256 ms late, so the machine may have stalled; 34 is about one node's groups.

One group is no cheaper, and would hand all of a dead node's load to one survivor. 8 stays. That benefit was reasoned and not
measured: three nodes can't show it.
