# Fewer packets

**Problem.** [On 340 small machines](../measurements/where-the-time-goes.md), the tunnelled network and soft interrupts took 3 ms an event, beside evbuf's own 2.
A saturated node there moves about 10,000 packets a second, whether it saves 14 MB/s or 40. The aims were 0.7 ms of nodes' CPU an event at the full size's density, and half of the clients' 1.3 to 1.9.

**The first aim was missed, and the second is not shown side by side.** Wider ranges alone took two fifths fewer packets, but [were not kept](packets-are-the-limit.md#the-width-of-a-range). The figures here that have them are not the default's.

| `cb75a6a9`, two runs of 20 s on 32 EPYC cores, both `ok` | ms an event |
|---|---|
| Nodes' CPU | 1.79; 1.71 |
| Of that, the deciding thread | 0.81; 0.87 |
| Outside evbuf's threads: the compilers and the collector | 0.82; 0.63 |
| Clients' CPU, with the benchmark's own work | 0.56; 0.56 |

These had `density-16`'s cluster at 3,200 events/s, with each range due within 5 ms instead of at once. Puts took twice the writes for it, and an event 15 packets.
0.16.0 was to run in turn, but its benchmark has no TLS on one host. Its 1.4 to 1.9 and 1.3 to 1.9 ms are of another load generator on other hosts.

## Counting

Times differ by a tenth between runs, and by far more between hosts. Counts don't. So each process now counts its writes by kind (`SentMeter`), and `evbuf bench` reports them with the packets, syncs and wake-ups.

    ./evbuf bench workloads/density-16.json --data /dev/shm --report r.json && jq .per_event r.json

`density-16` has 16 nodes at 205 events/s each, 400 readouts, stand-ins and TLS. Seven nodes, the fewest with stand-ins, collapsed on four cores at that rate, so `density-3` does without them.

One run each of `cf3be6b0`, on 32 EPYC cores. The host stole 11%, 2% and nothing, which flatters the wider ranges' times.

| For an event | Ranges of 128 | 256 | 512 |
|---|--:|--:|--:|
| Writes with puts | 3.14 | 1.60 | 0.87 |
| With answers to puts and verdicts | 3.31 | 1.74 | 1.00 |
| Asking for credit or lag, both ways | 0 | 0 | 0.39 |
| Claims and watches, both ways | 0.34 | 0.28 | 0.25 |
| Verdicts | 0.18 | 0.17 | 0.16 |
| Entries | 0.24 | 0.16 | 0.17 |
| Heartbeats, acknowledgements, gossip and rulings | 1.26 | 1.20 | 1.20 |
| **All writes** | **8.7** | **5.4** | **4.4** |
| **TCP packets,** half of them bare acknowledgements | **20.7** | **14.5** | **12.8** |
| Syncs | 0.55 | 0.45 | 0.51 |
| Wake-ups of nodes | 1.22 | 1.13 | 1.16 |
| The deciding thread, ms | 1.27 | 1.09 | 0.96 |
| Nodes' CPU with their compilers, ms | 1.98 | 2.00 | 1.91 |
| Clients' CPU, ms | 0.81 | 0.67 | 0.61 |
| Put p50 / p99, ms | 82 / 228 | 99 / 177 | 114 / 233 |
| Most stored on a node, over the mean | 1.7 | 2.3 | 2.6 |

The last row is of a buffer that is nearly empty. So three quarters of the writes were puts and their answers, and only the width changes those.

## The steps

### Ranges of 512 events

Fifteen small machines took bursts of 50,000 events in 5 s, in two rounds on one warm cluster:

| Width | Peak saved events/s | Thousands saved |
|--:|---|---|
| 128 | 6,660; 6,040 | 44.8; 43.6 |
| 256 | 7,200; 6,800 | 44.9; 47.1 |
| 512 | 8,950; 6,890 | 50.0; 46.9 |

So 512 became the default from 12 nodes on, [until runs with faults spoke against it](packets-are-the-limit.md#the-width-of-a-range). Such a range could have 64 MiB. A node of 256M would hold only four of 42 MB, so each node must have 1.5G, which is one for each of its replicas.
That bound is reckoned, not measured. A run keeps the width with which it was opened.

Three servers of four nodes get that width too, though they have few readouts. They ran `steady` at 22,000 events/s for 14 s (`a558fab3`, 32 cores), in this order:

| Width | Saved whole, % | Nodes' CPU, ms an event | The cores' wait for their host, s |
|--:|--:|--:|--:|
| 512 | 20 | - | 804 |
| 128 | 96 | 0.74 | 193 |
| 512 | 100, and `ok` | 0.50 | 149 |
| 128 | 73 | 0.76 | 144 |

The first run's collapse is probably the host's, but no run at 128 had such a host.

### The pace from neighbours

Wide ranges had a cost that 15 machines at ten times the rate could not show. At the full size a node gets one every 1.3 s in a burst, and every 3.8 s in a lull. Its own puts were all that told it when to seek a ruling.
Now neighbours tell each other how far a run has got, in the packets of their heartbeats (`PaceGossip`).

| `SparseRangesScenarioTest`: 194 ranges, 126 of them in two bursts | Waited for their ruling |
|---|--:|
| A node's own puts | 35 |
| Its neighbours' too | 6 |

Asking earlier by the age of the last put was the other option. By reckoning it would rule most of a burst during the lull before, when no node seems slow.

### Less for each message and tick

By async-profiler, on four cores of a busy host. One profile each. The first three are of 17 nearly idle nodes with the quick compiler, divided by 205 events/s.

| µs an event | Before | After |
|---|--:|--:|
| `/proc` stays open | 25 | 14 |
| No roll call is built while all followers are present | 8 | 2 |
| The idle node's whole deciding thread, with other changes of that hour | 489 | 468 |
| A put's values share a buffer with its fields: the client's encryption and writes, at widths of 128 and then 256 | 90 | 84 |
| The client's timer keeps its set, likewise | 20 | 21 |

The last two showed no gain above the noise. They stay because they only remove work.

### The benchmark's compilers

A quarter to two fifths of the nodes' CPU in the first table was outside their own threads. A node on two cores [stops optimising](late-compiles.md) after its warm-up, but these saw all 32.
The benchmark now tells a node that has two cores' share so, and is in that a truer model.

**But the guess was wrong:** that part was as large afterwards. On 340 machines it was about 0.2 ms over 80 s, so much of it may be the start of a short run. It was [an unfinished warm-up](starved-compilers.md).

## What is left

| µs an event, roughly | | |
|---|--:|---|
| Bytes: TLS, sockets, the file, copies and hashes | 400 | `density-3` |
| Ticks | 110 | No part is over 15 |
| Heartbeats: 213 packets a second each way | 100 | A fifth each in system calls, the codec and Netty |
| Each turn's walks | 40 | `NodeHealth` is 4 of that |
| Indexing, rounds, claims and reports | 250 | What the others leave of the profiles |

A client spends about 210 µs on bytes, and the benchmark about 150 on making and checking values and on its samples.

## Not done

| Idea | Why not |
|---|---|
| Holding a link's answers together, Nagle's rule in the client, turns 15 ms apart | Each was tried on the 15 machines, and gave nothing |
| `NodeHealth` only when it has changed | A heartbeat is one packet either way, and its whole codec takes 20 µs. Packets would no longer stand alone |
| Heartbeats 100 ms apart, or half as often to the second follower | It would save 4% of a burst's packets, by reckoning, and tolerate shorter stalls |
| One link for both ways between neighbours | Their heartbeats cross, so none would carry TCP's acknowledgement of the other |
| Verdicts gathered for twice as long | 2% of the packets, by reckoning |
| Commit notices and acknowledgements that ride on other packets | They already did |
