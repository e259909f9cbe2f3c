# What a server of 0.11.0 carries

**Question.** Does a server carry twice what Kafka's does, and is 0.11.0 worse anywhere than 0.9.1 (`3c4bf8c9`)?
It carries about as much as Kafka's. In each layout that both versions ran, it was `ok` three times at or above a rate at which 0.9.1 failed.
It was not run at 0.9.1's lower rates. No run had a violation.

| | Target | Measured | |
|---|---|---|---|
| `steady` on three servers, over the median of three Kafka brokers | 2 | 1.0; with two nodes each 1.2, in one run of two | Missed by half |
| The same with one node a server, events/s | 20,000 | 17,000; 20,000 [failed earlier](../decisions/io-threads.md) | Missed by 15% |
| `main` on three servers, over 0.9.1 with one node each | 2 | 2.0 with two nodes each, and 1.4 with one, taking 0.9.1's as 4,500 | Met only with more nodes |
| `main` on six nodes, over 0.9.1 on six | 2 | At least 1.1; the limit was not sought | Not shown |
| `small` at scale 1 | `ok` three times | `ok` in its one run | Not repeated |
| `large` at scale 1 | `ok` three times | 40 puts refused | Missed |

0.9.1 also gains from more nodes, but its benchmark can't put two in a zone. So the 2.0 is the gain of the code and the layout together.

## Method

Nodes and load shared a virtual machine with 32 AMD EPYC cores and Java 17, with files in `/dev/shm` and no TLS. The versions took turns, each with its own load generator.
The scale was lowered after a failure, so the limits are only bracketed. Each new commit had a fresh machine.

    jq "$EDIT" workloads/main.json > w.json
    ./evbuf bench w.json --scale 9 --seed 1 --data /dev/shm/bench --report report.json

| Layout | `EDIT` |
|---|---|
| `main`, 3 | `.seconds=35 \| .cluster={nodes:3,capacity_mb:2000}` |
| `main`, 6 | `.seconds=35 \| .cluster={nodes:6,capacity_mb:1000}` |
| `main`, 3 x 2 | `.seconds=35 \| .cluster={nodes:6,nodes_per_server:2,capacity_mb:1000} \| .faults[0].whole_server=true` |
| `steady`, 3 | `.seconds=15 \| .cluster.capacity_mb=500` |
| `steady`, 3 x 2 | `.seconds=15 \| .cluster={nodes:6,nodes_per_server:2,capacity_mb:250}` |
| `steady`, 3 x 3 | `.seconds=15 \| .cluster={nodes:9,nodes_per_server:3,capacity_mb:170}` |

So `main` has its late farm and the burst with the kill, but not its third burst, and 71% of its usual room. `small` and `large` are unchanged.

## Every run

Times are ms, and CPU is the nodes' for an event. In rows with a *, the host withheld 0.3 to 0.8 cores, averaged over that run and at most one beside it.

| `main` | Commit | Events/s | Seed | Result | Put p99 | Longest | CPU |
|---|---|--:|---|---|---|---|---|
| 3 | 0.9.1 | 4,000 | 3 | `ok` | 197 | 779 | 0.63 |
| | | 4,500 | 1; 2 | `ok`; too slow | 539; 840 | 1,676; 2,003 | 0.60; 0.60 |
| | | 5,000 | 1 | Too slow | 1,004 | 2,534 | 0.57 |
| | `ab6cc662` | 6,500 | 1; 2; 3 | All `ok` | 66; 131; 123 | 343; 414; 358 | 0.67; 0.68; 0.69 |
| | `b3719fd2` | 8,000 | 1 | Too slow | 1,834 | 3,473 | 0.66 |
| 3 x 2 | `bbadfd9d` | 9,000 | 1; 2 | Both `ok` | 94; 135 | 347; 415 | 0.70; 0.74 |
| | `f181166a` * | 9,000 | 3 | `ok`, but a time limit of 140 s struck before it exited | 70 | 312 | 0.71 |
| 6 | 0.9.1 | 7,000 | 2; 3 | Both `ok` | 93; 99 | 242; 264 | 0.63; 0.66 |
| | | 8,000 | 1 | Too slow, with 28 handovers | 2,654 | 3,455 | 0.75 |
| | `bbadfd9d` | 8,000 | 1; 2; 3 | All `ok` | 45; 41; 41 | 261; 238; 176 | 0.76; 0.75; 0.76 |

The runs that were too slow saved every put, but passed the readouts' memory after the kill.

| Workload | Commit | Events/s | Seed | Result | Put p99 | Longest | CPU |
|---|---|--:|---|---|---|---|---|
| `steady`, 3 | 0.9.1 | 9,000 | 2; 3 | Both `ok` | 41; 60 | 88; 99 | 0.34; 0.37 |
| | * | 10,000 | 1 | 20% of the puts refused | 3,281 | 3,617 | 0.45 |
| | `f181166a` * | 17,000 | 1 | `ok`, with 9,100 events unclaimed | 252 | 394 | 0.44 |
| | | 17,000 | 2; 3 | Both `ok` | 36; 65 | 67; 122 | 0.44; 0.48 |
| 3 x 2 | `f181166a` * | 18,000 | 3 | `ok` | 31 | 58 | 0.52 |
| | * | 21,000 | 1 | `ok`, with 13,300 unclaimed | 133 | 262 | 0.60 |
| | | 21,000 | 2 | All saved, but 49,900 unclaimed | 243 | 412 | 0.71 |
| 3 x 3 | `b3719fd2` * | 26,000 | 1 | 7% unsaved; about 11,500 finished a second | 3,467 | 5,066 | 0.79 |
| `small` | `f181166a` | 40,000 | 1 | `ok` | 214 | 560 | 0.12 |
| `large` | `f181166a` * | 50 | 1 | 40 puts refused in the sixth second, [as before](../decisions/ranges-by-size.md#the-workload-is-still-not-ok) | 88 | 313 | 76 |

Kafka 4.4 on Java 25 took turns with `steady`. It finished 14,800*, 17,900 and 17,000 events/s, for 1.11, 1.06 and 1.13 ms each. That is a closed loop, and so its limit.
An earlier machine of this size gave it 21,100 to 22,400.

    testing/comparisons/kafka.sh --mode max --block 512 --partitions 6 --topics 4 --window 6144 --producer.linger.ms 20 \
      --server.num.network.threads 6 --trim on --warmup 10 --seconds 15 --data /dev/shm/kafka

## What it costs

An event takes more CPU than in 0.9.1, comparing `ok` runs at unlike rates: about 11% and 18% in `main` on three and six nodes, and 26% in `steady`.
The largest node there took 1.5 to 2.2 GB of memory, against 0.7 to 1.0, and 3.2 in `small`.

At 21,000 events/s the nodes and the load took 21 to 24 cores. At that cost, twice Kafka's rate would need more than this host has.

## Not measured

TLS, an overload, anything on a disk, two-core nodes, four nodes a server, three at a rate that they might hold, and the whole minute of `main`.
0.9.1 did not run `small` or `large`. Runs of 15 s don't show that a rate lasts. `b3719fd2` is from before workers claimed ahead.
