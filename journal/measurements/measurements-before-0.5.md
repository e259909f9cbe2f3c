# Measurements on one machine, before late copies

Each round of the runs that the manual then summed up, and the targets of the time.

## Method and machines

Figures are from commit `0f00e73` with its defaults, unless marked. Each machine ran three rounds, with seeds 1, 2 and 3. A round
ran the bare pipeline, v0.1.0, evbuf and the peers one after another, within about 8 minutes. Cells list the rounds in order, and
verdicts compare figures of the same round. No evbuf run gave a wrong answer, overloaded or not.

The machines are virtual, with 32 AMD EPYC cores, one disk and Java 17. The nodes and the load share the machine.

| Name | Conditions |
|---|---|
| A | Nothing else ran in it, but its host was crowded: from the second round on, its cores waited for the host's for 1 to 2 s in each second, in all, while evbuf and the peers ran. Between runs, 800 MiB of direct writes went at 0.9 to 3.0 GB/s |
| B | The same kind, on a calmer host: at most 0.3 s in each second, and 1.2 to 2.6 GB/s |
| Busy | A disk of 2,180 MB/s, shared with builds and tests at a load average of 15 to 55 |

## Beside Kafka, Valkey and the bare pipeline

The job is the `steady` workload. The bare pipeline only moves, checksums and syncs the same bytes, so it is the limit.

### At the highest rate, on machine A

| | Kafka 4.4 | Kafka with leases | Valkey 9.1 | Bare pipeline | v0.1.0 | evbuf |
|---|---|---|---|---|---|---|
| Highest steady rate, events/s | 6,237; 6,810; 4,016 | 2,566; 1,888; 2,618 | 3,411; 2,296; 3,487 | 7,500; 7,000; 7,000 | 4,000; none; none | 7,000; 7,000; 6,000 |
| Rates that failed | | | | 8,500 twice; 7,500; 7,500 | not tried; 5,000; 4,000 | 7,700; not tried; 7,000 |
| Server CPU, ms per event | 1.19, 0.94, 1.42 | 3.06, 2.38, 2.72 | 1.78, 2.16, 1.82 | 0.25, 0.24, 0.30 | 0.74 | 0.50, 0.50, 0.59 |
| Put p99, ms | | | | 13, 13, 27, without batching | 24 | 27, 52, 44 |
| Disk bytes per payload byte | 3.04, 3.03, 3.05 | 4.89, 4.30, 5.10 | 3.40, 3.38, 3.12 | | 3.08 | 3.07, 3.07, 3.07 |

The peers run in a closed loop, which finds their rate. The others are offered fixed rates, 500 to 1,000 events/s apart, so their true
limits lie between the first two rows; v0.1.0 had one try a round. At 7,700 events/s evbuf saved every put, within 0.9 s, but the
workers ended 6 s behind. In its failed run at 7,000, just after the disk's slowest reading, it refused 14% of the puts.
On a steadier disk of 2,180 MB/s, where this build was not measured beside them, the others did better: Kafka reached 5,900 to 7,900
events/s, or 3,500 with leases, Valkey 5,400 to 6,500, and the bare pipeline 8,500.

### At 1,000 events/s, on machine B

| | Kafka 4.4 | Valkey 9.1 | Bare pipeline | v0.1.0 | evbuf |
|---|---|---|---|---|---|
| Put p50, ms | 41, 30, 30 | 16, 15, 10 | 1.6, 1.7, 1.6 | 2.9, 2.9, 2.9 | 4.6, 4.4, 4.6 |
| Put p99, ms | 77, 57, 58 | 42, 31, 16 | 2.7, 3.2, 2.9 | 6.2, 6.7, 6.3 | 12.9, 10.1, 9.5 |
| Server CPU, ms per event | 5.27, 4.11, 4.03 | 3.91, 3.11, 3.24 | 1.03, 1.09, 0.99 | 2.43, 2.37, 2.37 | 1.49, 1.42, 1.50 |
| Longest put wait, owner killed, s | tuned: 0.97, 0.79, 0.83 | | | not measured | 0.12, 0.11, 0.12 |
| Longest put wait, owner frozen, s | tuned: 1.14, 1.10, 1.13 | | | not measured | 0.39, 0.39, 0.39 |

At this rate evbuf takes 39% less CPU than v0.1.0, and its puts wait longer. The bare pipeline's waits leave out up to 3 ms of batching.
Each of evbuf's stalls is the worst of three faults, and each of Kafka's is one fault. With its default timeouts, on the busy machine,
Kafka stalled for 9 s and 34 s.

### The targets

| | Target | Measured in each round | Met |
|---|---|---|---|
| Highest steady rate | 90% of the bare pipeline's | 93%, 100%, 86% | in 2 of 3, as far as the steps can tell |
| | Twice Kafka's with leases | 2.7, 3.7, 2.3 times | yes |
| Server CPU there | A third of Kafka's | 42%, 53%, 42% | no |
| Disk bytes per payload byte there | 3.2 | see above | yes |
| At 1,000 events/s: put p99 | Half of Valkey's | 31%, 32%, 58% | in 2 of 3; not against Valkey's best run |
| Server CPU there | Half of Valkey's | 38%, 46%, 46% | yes |
| Longest put wait, owner killed | Half of tuned Kafka's | 13%, 14%, 15% | yes |
| Longest put wait, owner frozen | Half of tuned Kafka's | 34%, 36%, 35% | yes |
| Lossless rate on `main` | 50% of the bare pipeline's steady rate | failed at 57%; lossless at 50%; failed at 50% without a warm-up | in 1 of 3 |

## Wait against rate

![Put wait against rate](../../docs/img/wait-against-rate.svg)

Each dot is a run; `tools/plot-waits` draws them from [a CSV file](../../docs/img/wait-against-rate.csv). Those at 1,000 events/s, and evbuf's at
3,000 and 5,000, are from machine B, and the rest from A. The bare pipeline's failed runs are left out, since it collapses.

Past the highest rate, puts wait in order, oldest events first. Throughput stays near the peak until puts reach their deadline, and
then they are refused, or end as `UNKNOWN`.

## The standard workloads

`main` has six nodes, bursts of twice its mean rate, and a node killed in a burst. Each row is one run.

| Mean events/s | Machine | Warm-up | Put p50, p99 and longest, ms | Most of a readout's memory used | Outcome |
|---|---|---|---|---|---|
| 1,000 | B | no | 6.8, 89, 350 | 30% | Lossless from its first second |
| 3,000 | B | no | 12, 1,841, 2,879 | 197% | Every put was saved, but too late |
| 3,500 | A | yes | 12, 49, 190 | 8% | Lossless |
| 3,500 | A | no | 130, 2,859, the 5 s deadline | 173% | 46,000 puts refused |
| 4,250 | A | yes | 2,443, the 5 s deadline | 430% | 2.2 million puts refused |

Neither cold run at 3,000 events/s or more was lossless. Those nodes had no [warm-up of their own](../../docs/operations.md#warm-up).

Every standard workload that fits on one machine is `ok` with the code of `9d65074`. These are single runs with a warm-up, on a third machine like B;
[Scale](../../docs/scale.md) has `storm`.

| Workload | Put p50, p99 and longest, ms | Also |
|---|---|---|
| `steady` | 3.8, 8.0, 16 | 1.26 ms of server CPU an event |
| `steady --scale 7` | 9.8, 30, 83 | 0.49 ms |
| `main` | 5.9, 17, 107 | |
| `faults` | 3.6, 15, 213 | |
| `full` | 2.2, 6.9, 22 | Refusals are expected |
| `majority` | 4.8, the 5 s deadline | Refusals are expected |

## A large backlog

These are from one node with the heap of a 35 GB one, on 12 shared cores of the busy machine, at commit `1061a24`. *Disk* is
35 GB of 2 KB fragments on the shared disk, starting with 15 million held. *Index* is 18 million fragments of 32 bytes on tmpfs, which fill the
index to 95%, put and drained at 10,000 events/s. [The journal](the-big-node.md) has the history.

| | Measured | Target | Met |
|---|---|---|---|
| Peak resident memory | Index: 1,189, 1,215, 1,214 MiB. Disk: 1,083 MiB in one run; 1,360 MiB with the disk full, on an older build | 1.5 GB | yes |
| Longest collector pause | Index: 12, 9, 12 ms. Disk: 12 ms in one run | 20 ms | yes |
| Longest wait for the event loop | Index: 24, 26, 28 ms. Closing a run of 430,000 half-built events: 22, 22, 12 ms | | |
| From `evbuf node` until it listens, after a kill | Disk: 3.2, 3.3, 3.4 s | 5 s | yes |
| Drain from disk by one worker, with no puts | Disk: 6,100, 6,400, 9,100 events/s; such a node takes in 600 | 1.5 times the input | yes |
| Put p99 at 600 events/s, then with 1,200 draining | Disk: 4.0 then 14.5, 40 then 18, 9.7 then 6.4 ms. 2 KB on tmpfs: 4.7 then 8.0, 4.7 then 10.8, 7.0 then 13.0 ms. A node's first drain, with cold code: 64 and 22 ms | twice | in 4 of 6 warm runs; the disk was shared |
| The node's CPU to claim, read and delete an event | Index: 81, 79, 66 µs at 4% full; 67, 64, 82 µs at 95% | flat | yes |
| Live heap | 8 MB empty, 251 MB at 48%, 495 MB at 95%: 1,080 bytes an event | flat | no: the index is in the heap |
| CPU when full and idle, after the first 30 s | Index: 1.0-1.5% of a core in three runs. Disk: 1.3-1.6% in one | 2% | yes |
| CPU of an idle node with peers (an older build) | 1.3-1.6% in a cluster of 5; 1.7-2.5% in one of 20 | 2% | in small clusters |

`BigNode`, which comes with the benchmark in the package (`$EVBUF`), takes the steps and prints each one's cost. This is an *Index* run:

```sh
EVBUF_JAVA_OPTS="-Xmx938m -Xlog:gc:file=/tmp/gc.log" ./evbuf cluster start --dir /dev/shm/c --nodes 1 --capacity 4500M
java -cp "$EVBUF/lib/*:$EVBUF/bench/*" org.evbuf.bench.measure.BigNode \
  127.0.0.1:7400 PID open:40 put:450000:32:40:0:10000 rest:30 rest:30 drain:20000:5000 drain:430000:10000
```

For *Disk*, give the node 35900M and use `put:360000:2048:40:0:6000`, then `put:6000:2048:40:0:600+drain:12000:1200`.
`workloads/ten-minutes.json` is the same node at its real pace.
