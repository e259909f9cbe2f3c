# What the fixes since 0.6.0 cost

0.6.0 (`6f649eb4`) and the fixes ran in turn, three times each, on an otherwise idle machine with 32 AMD EPYC cores. Every run was `ok`, with no false election.

| `evbuf bench workloads/steady.json` | 0.6.0 | `598fb6b4` |
|---|---|---|
| Server CPU, ms an event | 1.149, 1.123, 1.129 | 1.219, 1.187, 1.211 |
| Put wait p99, ms | 10.1, 8.9, 9.0 | 10.4, 9.8, 10.4 |
| Longest put, ms | 20, 15, 15 | 18, 19, 21 |
| Ready to claim p99, ms | 8.8, 8.0, 8.1 | 9.2, 9.0, 9.0 |

| `evbuf bench workloads/main.json` | 0.6.0 | `9c5b761d` |
|---|---|---|
| Server CPU, ms an event | 1.781, 1.857, 1.699 | 1.874, 1.919, 1.841 |
| Put wait p99, ms | 20.3, 20.4, 18.9 | 20.8, 21.0, 20.9 |
| Longest put, ms | 111, 74, 98 | 63, 76, 58 |
| Repair, s | 10.3, 10.9, 10.3 | 10.9, 10.8, 10.9 |

So the nodes take 5 to 7% more CPU, and a put about a millisecond more at p99. No fix was timed alone. The likeliest shares are the count of each entry's index on every replica (bugs 44 and 45), and the
deleted events that a node now keeps for longer (6). Neither workload goes through a gateway, whose claims now count their memory. The highest rate was not measured again.

Each bug's own file has its other costs, in capacity and in availability.

## False elections

Nodes that are judged by their work could depose each other for nothing. `evbuf bench workloads/failovers-10.json` freezes the busiest of ten nodes four times, in bursts. Every run was `ok`.

| | 0.6.0 | `417ba929` |
|---|---|---|
| False elections | 0, 0, 0 | 0, 0, 0 |
| All elections | 64, 64, 68 | 64, 64, 64 |
| Longest put, ms | 427, 303, 773 | 327, 358, 324 |
| Server CPU, ms an event | 1.661, 1.626, 1.635 | 1.695, 1.616, 1.656 |
