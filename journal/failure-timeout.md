# The failure timeout against false elections

A killed owner is noticed by its reset connections, whatever the timeout. A frozen one is noticed by silence: 12 ticks of
25 ms for the first in line, with heartbeats every 3. Each run below froze the busiest of three nodes three times, at 1,000
events/s. False elections were counted apart, in 10 s at 3,000 events/s with no fault, on the busy machine.

| Timeout, ms | Longest put, ms | False elections |
|---|---|---|
| 125 | 331 (busy machine) | 6 |
| 225 | 343 (quiet) | not measured |
| **300** | 453 (quiet) | 0 in six runs with 1 or 8 groups a node; 34 in one with 32 |
| 600 | 833 (busy) | not measured |

The target is 550 ms, half of tuned Kafka's stall, which rules out 600. 125 elects falsely on a loaded machine. 225 would gain
0.1 s that no readout needs, as it has memory for 2 s. 300 stays.

It is not proof against a starved machine: with three clusters on the busy one, and puts waiting up to 1.3 s, they saw 0, 2
and 11 elections. All three runs were lossless.
