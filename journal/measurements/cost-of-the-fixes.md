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

## With the fixes of 0.8.0

In the same way, against 0.6.0. Every run was `ok`, with no false election.

| `steady.json` | 0.6.0 | `f82890aa` |
|---|---|---|
| Server CPU, ms an event | 1.143, 1.150, 1.173 | 1.272, 1.299, 1.268 |
| Client CPU, ms an event | 1.037, 1.036, 1.051 | 1.134, 1.127, 1.111 |
| Put wait p50, ms | 4.6, 4.6, 4.7 | 5.3, 5.4, 5.2 |
| Put wait p99, ms | 9.5, 9.3, 9.4 | 11.0, 11.3, 11.0 |
| Longest put, ms | 18, 18, 19 | 19, 43, 19 |
| Ready to claim p99, ms | 8.4, 8.5, 8.7 | 9.9, 10.0, 9.9 |

| `main.json` | 0.6.0 | `f82890aa` |
|---|---|---|
| Server CPU, ms an event | 1.755, 1.735, 1.803 | 1.958, 1.918, 1.890 |
| Client CPU, ms an event | 1.464, 1.421, 1.497 | 1.537, 1.504, 1.463 |
| Put wait p99, ms | 19.6, 18.8, 19.4 | 22.0, 21.7, 21.9 |
| Longest put, ms | 97, 101, 62 | 82, 101, 58 |
| Repair, s | 10.3, 9.9, 10.7 | 10.8, 10.2, 10.9 |

So the nodes now take 9 to 11% more CPU than 0.6.0, and a put 1.7 to 2.5 ms more at p99. The likeliest new share is each round's second superblock (bug 21), which was not timed alone in a cluster.
Python's three more system calls for each request were not timed.

## With the fixes of 0.9.0

In the same way, but other tenants took some of the machine's CPU, most in 0.6.0's second run of `steady.json`. Every run was `ok`, with no false election.

| `steady.json` | 0.6.0 | `e0b4c1ab` |
|---|---|---|
| Server CPU, ms an event | 1.113, 1.336, 1.201 | 1.176, 1.230, 1.322 |
| Client CPU, ms an event | 0.986, 1.292, 1.084 | 0.999, 1.042, 1.145 |
| Ready to claim p99, ms | 8.6, 10.7, 9.4 | 8.8, 9.9, 10.6 |

On `main.json` that commit's nodes took 2.086, 1.850 and 2.010 ms an event, against 1.699, 1.959 and 1.680. A later one also paces puts and claims by their link:

| `main.json` | 0.6.0 | `3c977f93` |
|---|---|---|
| Server CPU, ms an event | 1.787, 1.612, 1.770 | 1.879, 1.850, 1.922 |
| Client CPU, ms an event | 1.467, 1.328, 1.473 | 1.447, 1.422, 1.472 |
| Put wait p99, ms | 19.2, 16.8, 19.7 | 21.7, 22.0, 22.6 |
| Longest put, ms | 59, 62, 85 | 70, 63, 71 |
| Repair, s | 10.7, 10.7, 10.1 | 10.8, 10.8, 10.9 |

By those medians the nodes take 6% more CPU than 0.6.0, and a put 2.8 ms more at p99. The runs differ too much to tell that from 0.8.0's cost.

## On 60 nodes

`evbuf bench workloads/halden-60.json --scale 0.1` puts 60 nodes and 640 clients on the one machine, and every client has all nodes as seeds. Each column of fixes ran in turn with the one on its left.

| | 0.6.0 | 0.9.0 | 0.6.0 | `c1fe657f` |
|---|---|---|---|---|
| `ok` | 3 of 3 | **1 of 3** | 3 of 3 | 3 of 3 |
| Server CPU, ms an event | 7.03, 6.63, 6.59 | 9.34, 9.60, 9.35 | 7.06, 6.84, 6.51 | 9.23, 9.09, 9.72 |
| Client CPU, ms an event | 2.38, 2.33, 2.30 | 5.17, 5.09, 5.09 | 2.43, 2.45, 2.36 | 2.86, 2.82, 3.00 |
| Put wait p99, ms | 278, 161, 162 | 767, 614, 659 | 169, 126, 103 | 170, 177, 207 |
| Longest put, ms | 434, 331, 290 | 1,498, 1,204, 1,337 | 283, 247, 179 | 403, 336, 373 |
| False elections | 0, 0, 0 | 9, 0, 1 | 0, 0, 0 | 0, 0, 0 |

`c1fe657f` [pings fewer seeds](../bugs/many-seeds-flood-the-nodes.md). Other tenants took far more CPU during the first pair, so part of the gain in the waits may be theirs.
The nodes still take 35% more CPU than 0.6.0's, and halving the pings hardly changed that. It was not traced.

## With the fixes of 0.9.1

In the same way. An owner with a slow uplink now resigns, so false elections were counted again. Every run was `ok`.

| `failovers-10.json` | 0.6.0 | `41f333e7` |
|---|---|---|
| False elections | 0, 0, 0 | 0, 0, 0 |
| All elections | 64, 64, 64 | 67, 64, 64 |
| Longest put, ms | 313, 336, 374 | 311, 318, 367 |
| Server CPU, ms an event | 1.683, 1.679, 1.554 | 1.705, 1.640, 1.662 |

| `steady.json` | 0.6.0 | `fe03262e` |
|---|---|---|
| Server CPU, ms an event | 1.021, 1.170, 1.075 | 1.207, 1.227, 1.299 |
| Client CPU, ms an event | 0.918, 1.050, 0.966 | 1.038, 1.041, 1.128 |
| Put wait p99, ms | 8.3, 10.2, 8.7 | 10.2, 10.2, 24.7 |
| Longest put, ms | 21, 19, 15 | 19, 18, 43 |

| `main.json` | 0.6.0 | `fe03262e` |
|---|---|---|
| Server CPU, ms an event | 1.738, 1.802, 1.811 | 1.868, 1.950, 1.943 |
| Client CPU, ms an event | 1.423, 1.485, 1.471 | 1.431, 1.491, 1.531 |
| Put wait p99, ms | 18.7, 20.8, 24.2 | 21.4, 21.7, 22.4 |
| Longest put, ms | 49, 73, 69 | 72, 67, 126 |

By the medians the nodes take 14% and 8% more CPU than 0.6.0's. Other tenants took the most CPU during the fixes' third run. No gateway was timed.

## 0.10.0 against 0.9.1

`main.json` on one 32-core AMD EPYC, alternating `3c4bf8c9` and `fb7abb8f`. Every run was `ok`. Other tenants took much of the host during the first three.

| | 0.9.1 | 0.10.0 |
|---|---|---|
| Server CPU, ms an event | 1.88, 1.98, 1.89 | 2.01, 1.91, 2.03 |
| Client CPU, ms an event | 1.46, 1.53, 1.45 | 1.48, 1.40, 1.48 |
| Put p99, ms | 53.8, 27.6, 20.7 | 27.2, 21.1, 22.8 |

The servers' median is 6% higher, and the ranges overlap. That was not traced. The candidates are the readouts' names in each put, the check of the file at each sync, and the controller's commit every second.

## 0.14.0 against 0.13.0

`steady.json` at 10,000 events/s, with files in memory, on one 32-core AMD EPYC, alternating `2b8c9901` and `8a2261fa`. Only the last of three pairs gave figures. Three runs were cut off by too short a time limit, and one of 0.14.0 was killed, for a reason that was not traced.

| | 0.13.0 | 0.14.0 |
|---|--:|--:|
| Server CPU, ms an event | 0.499 | 0.479 |
| Client CPU, ms an event | 0.331 | 0.314 |
| Put p99, ms | 22.0 | 19.0 |

Both were `ok`. One pair rules out only a large cost.

## 0.15.0 against 0.13.0

On one 32-core AMD EPYC, alternating `2b8c9901` and `e9a727b4`, which has each entry's digest and the salvage's fence. Every run was `ok`, with no false election. Other tenants took the most CPU during the third pair.

| `steady.json` | 0.13.0 | `e9a727b4` |
|---|---|---|
| Server CPU, ms an event | 1.663, 1.692, 1.767 | 1.623, 1.840, 1.787 |
| Client CPU, ms an event | 1.075, 1.098, 1.162 | 1.031, 1.166, 1.150 |
| Put wait p99, ms | 9.8, 9.9, 10.2 | 9.5, 10.6, 10.5 |
| Longest put, ms | 24, 20, 16 | 19, 22, 22 |
| Ready to claim p99, ms | 8.3, 8.8, 9.4 | 8.4, 9.2, 9.2 |

| `main.json` | 0.13.0 | `e9a727b4` |
|---|---|---|
| Server CPU, ms an event | 2.746, 2.745, 2.956 | 2.875, 2.842, 3.006 |
| Client CPU, ms an event | 1.666, 1.664, 1.790 | 1.678, 1.644, 1.770 |
| Put wait p99, ms | 16.5, 16.2, 18.1 | 17.3, 18.4, 18.3 |
| Longest put, ms | 121, 109, 124 | 139, 63, 84 |
| Repair, s | 10.4, 10.3, 10.3 | 10.2, 10.9, 10.9 |

By the medians the nodes take 5 to 6% more CPU, and a put 0.6 to 1.8 ms more at p99. The ranges overlap. No fix was timed alone.

The same again with `5088eb9b`, which has all of 0.15.0's fixes. Every run was `ok`, with no false election. Other tenants took by far the most CPU during the fixes' third run.

| `steady.json` | 0.13.0 | `5088eb9b` |
|---|---|---|
| Server CPU, ms an event | 1.632, 1.675, 1.709 | 1.680, 1.805, 1.744 |
| Client CPU, ms an event | 1.064, 1.095, 1.133 | 1.075, 1.149, 1.095 |
| Put wait p99, ms | 9.2, 9.7, 9.8 | 9.9, 10.6, 10.0 |
| Longest put, ms | 16, 19, 20 | 22, 25, 18 |
| Ready to claim p99, ms | 8.1, 8.7, 8.6 | 8.5, 9.2, 8.7 |

| `main.json` | 0.13.0 | `5088eb9b` |
|---|---|---|
| Server CPU, ms an event | 2.670, 2.770, 2.855 | 2.622, 2.934, 3.092 |
| Client CPU, ms an event | 1.611, 1.680, 1.730 | 1.534, 1.734, 1.807 |
| Put wait p99, ms | 15.3, 16.3, 17.5 | 15.2, 17.2, 22.3 |
| Longest put, ms | 126, 135, 129 | 107, 123, 84 |
| Repair, s | 10.4, 10.4, 10.4 | 10.5, 10.4, 11.1 |

By those medians the nodes take 4 and 6% more CPU. Neither workload has stand-ins or a gateway, so the changes to rulings, to the gateway and to the C++ writer are not timed.

## 0.16.0 against 0.13.0

In the same way, with `50d1fd1c`. Every run was `ok`, with no false election. Other tenants took the most CPU during 0.13.0's first run.

| `steady.json` | 0.13.0 | `50d1fd1c` |
|---|---|---|
| Server CPU, ms an event | 1.911, 1.538, 1.668 | 1.681, 1.659, 1.628 |
| Client CPU, ms an event | 1.219, 0.998, 1.084 | 1.081, 1.055, 1.038 |
| Put wait p99, ms | 10.6, 9.3, 9.8 | 9.6, 9.6, 9.3 |
| Longest put, ms | 19, 20, 25 | 22, 19, 19 |
| Ready to claim p99, ms | 9.7, 8.1, 8.5 | 8.5, 8.4, 8.1 |

| `main.json` | 0.13.0 | `50d1fd1c` |
|---|---|---|
| Server CPU, ms an event | 2.797, 2.472, 2.642 | 2.753, 2.762, 2.701 |
| Client CPU, ms an event | 1.695, 1.469, 1.585 | 1.615, 1.609, 1.588 |
| Put wait p99, ms | 16.8, 13.6, 15.5 | 15.6, 15.9, 15.0 |
| Longest put, ms | 110, 94, 123 | 116, 118, 108 |
| Repair, s | 10.2, 10.4, 10.2 | 10.2, 10.4, 10.6 |

By the medians the nodes take 1% less CPU and 4% more. Both lie within 0.13.0's own range. The stand-ins' pledge, runs with shares and the Python worker are not timed.

### With the comparison of repeats

In the same way, with `932e7435`, after which nothing on the put or claim path changed. Every run was `ok`, with no false election. Other tenants took the most CPU during its first run and 0.13.0's second.

| `steady.json` | 0.13.0 | `932e7435` |
|---|---|---|
| Server CPU, ms an event | 1.632, 1.986, 1.762 | 1.808, 2.165, 1.733 |
| Client CPU, ms an event | 1.084, 1.334, 1.159 | 1.143, 1.392, 1.096 |
| Put wait p99, ms | 9.6, 13.2, 10.7 | 10.1, 15.4, 10.1 |
| Longest put, ms | 23, 22, 20 | 22, 30, 19 |
| Ready to claim p99, ms | 8.1, 11.4, 9.4 | 8.7, 12.7, 8.6 |

| `main.json` | 0.13.0 | `932e7435` |
|---|---|---|
| Server CPU, ms an event | 2.668, 2.848, 2.495 | 2.957, 3.010, 2.814 |
| Client CPU, ms an event | 1.590, 1.716, 1.486 | 1.768, 1.757, 1.633 |
| Put wait p99, ms | 15.3, 18.7, 13.7 | 19.6, 21.0, 16.9 |
| Longest put, ms | 99, 120, 116 | 138, 92, 117 |
| Repair, s | 10.2, 10.5, 10.2 | 10.4, 10.9, 10.3 |

By the medians the nodes take 3 and 11% more CPU, and on `main.json` the put's p99 is 28% longer. The candidate was the slower in all three pairs there, so that is more than noise. Which change costs it was not traced.
