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

## On machines that stall

48 one-core virtual machines, whose network stalls for 400 to 750 ms now and then, held 265 to 404 elections in each run of 20 s with no
fault, among 384 groups. A longer fixed timeout would miss the target everywhere else. So `AdaptiveTimeout` makes the timeout twice the longest gap
between a living owner's heartbeats in the last 20 to 40 s, from 300 to 900 ms. A gap over 1.5 s is an outage and teaches nothing. Runs on the
same machines then held 22 elections. Their waits did not improve: those were set by the slowest machines, which were out of CPU.

## The rules of 0.12.0

Some have changed since. [The manual](../../docs/README.md) and the code have today's.

The timeout grows where living owners have lately been late. Otherwise starved machines would depose each other again and again.
Groups on an idle node *quiesce*: their heartbeats and timeouts slow down until the next write.
