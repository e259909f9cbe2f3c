# What a server of 0.12.0 carries

**Question.** Does 0.12.0 meet the targets that [0.11.0 missed](server-speed-0.11.md), and do the farm's features cost a run that doesn't use them?
Three nodes now reach their limit near 20,000 events/s, through [a larger young generation](../decisions/deferred-copies.md). No run that gave a report had a violation.

| | Target | Measured | |
|---|---|---|---|
| `steady` on three servers of one node, events/s | 20,000, three times | `ok` in one run of two, and once at 19,000 | Missed |
| The same over the median of three Kafka brokers | 2 | 1.1 | Missed |
| With TLS, events/s | 16,000, three times | `ok` three times; the limit was not sought | Met |
| `main`: server CPU with the farm's features, over without | Under 1.03 | 1.00, 1.21 and 0.99; the medians give 1.05 | Met in two pairs of three |
| `main` on three servers, over 0.9.1 with one node each | 2 | 2.25 with two nodes each, in two runs | Met only with more nodes |
| `small` at scale 1 | `ok` three times | `ok` in its one run | Not repeated |
| `large` at scale 1 | `ok` three times | 30 puts refused | Missed |
| `steady-6` over the disk's limit for two copies | 0.85 | 1.07 of this disk by `dd`; 0.8 of an earlier one | Not shown: one run, and [no true limit](#on-a-disk) |

## Method

The machines and the edits of the workloads are [as for 0.11.0](server-speed-0.11.md#method), and so is Kafka's command. 0.12.0 is `777df04b`, a few fixes before the release, and 0.9.1 is `3c4bf8c9`.
The builds of one table took turns on one fresh machine, each with its own load generator. Cells list seeds 1 to 3. Times are ms, and CPU is the nodes' for an event.
A * marks a turn, of one or two runs, in which the host withheld 0.25 to 0.55 cores.

With TLS the benchmark loads a cluster that is already running, and so doesn't see its CPU:

    ./evbuf credentials --out creds
    ./evbuf cluster start --dir /dev/shm/tls --capacity 8000M --credentials-dir creds
    ./evbuf bench w.json --scale 16 --connect 127.0.0.1:7400 --credentials creds/operator.credentials

## `steady` in memory

A rate was lowered after a failure.

| Build | Events/s | Result | Put p99 | CPU |
|---|---|---|---|---|
| 0.12.0 | 20,000; 20,000; 19,000 | `ok`; 22% refused; `ok` | 94; 3,166; 51 | 0.44; 0.40; 0.45 |
| With TLS | 16,000 | All `ok` | 58; 37; 37 | |
| 0.9.1 | 10,000*; 10,000; 9,000 | `ok`; 20% refused; `ok` | 1,249; 3,258; 45 | 0.43; 0.45; 0.37 |
| Kafka 4.4 on Java 25 | 16,200*; 17,400; 18,500 | A closed loop | | 1.08; 1.08; 1.03 |

On another machine, `8eed1b15` had held 20,000 [three times of three](../decisions/deferred-copies.md#each-change-under-steady), and on a third 16,000 with TLS twice.
The two commits never took turns, so we don't know whether the failure is chance, the machine or later code. The host withheld almost nothing in that run.

## `main` on three servers

| Build | Events/s | Result | Put p99 | Longest | CPU |
|---|---|---|---|---|---|
| 0.12.0, 3 x 2 | 10,000; 9,000; 9,000 | No report; `ok`; `ok` | -; 57; 279 | -; 297; 997 | -; 0.74; 0.83 |
| 0.9.1, 3 x 1 | 4,500; 4,000; 4,500 | 7% refused; `ok`; 8% refused | 4,123; 186; 4,530 | 4,592; 803; 5,010 | 0.66; 0.63; 0.69 |

At 10,000 every event had finished and no put was refused, but our time limit of 150 s ended the run before its check. The host withheld 1.9 cores in it, and 1.2 in the third.

## `main` against the first version, and without the farm's features

Six nodes in memory, with `.seconds=35` and `--scale 2`. All nine runs were `ok`.

| Build | CPU | The load's CPU | Put p99 | Longest | Largest node, MB |
|---|---|---|---|---|---|
| 0.1.0 (`6ce5f7b`) | 2.21; 2.04*; 2.13 | 1.11; 0.99; 1.09 | 33; 29; 36 | 117; 150; 94 | 470 to 510 |
| Without the features (`7edde07f`) | 1.54; 1.59; 1.69* | 1.01; 1.04; 1.11 | 18; 17; 22 | 122; 81; 146 | 1,190 to 1,210 |
| With them (that merged with `ec21686c`) | 1.54; 1.92*; 1.67 | 1.01; 1.22; 1.10 | 19; 31; 20 | 116; 129; 111 | 1,200 to 1,230 |

By the medians, an event takes 22% less CPU than in the first version, and a node 2.5 times the memory. Neither version's limit was sought.

In the run with 1.92 the load's own CPU rose nearly as much, which points to the host. But three runs that vary so much can't resolve 3%.

## On a disk

| `steady` at 1,000 events/s, with [six faults](../../docs/performance.md#repeating-them) | All three `ok` |
|---|---|
| Put p99 outside the faults | 10.3; 11.6; 9.9 |
| Longest put in three freezes | 287; 289; 328 |
| Longest in three kills and their restarts | 200; 414; 281 |

The first kill of each run cost only 69 to 81 ms. The longer waits came once a restarted node was back.

`steady-6` with `.seconds=15` was `ok` at 14,000 events/s* in its one run, with a put p99 of 60 and 0.52 of CPU. Two copies of that are 2,190 MiB/s.
Just afterwards, six writers of `dd bs=1M oflag=direct,dsync` went round 2.4 GB at 1,970 to 2,180 MiB/s. The nodes beat that probe, so it is not the disk's limit.
An earlier machine's disk took [2,650 to 2,780](one-machine-speed.md#the-roofline).

## Small and large fragments

Each ran once, unchanged and in memory.

| Workload | Result | Put p99 | Longest | CPU |
|---|---|--:|--:|--:|
| `small` | `ok` | 136 | 360 | 0.11 |
| `large` | 30 puts refused as `FULL` | 78 | 251 | 74 |

`large` was left as it is. The room that it lacks would take [smaller reserves or a new layout of the file](../decisions/ranges-by-size.md#the-workload-is-still-not-ok).

## Not measured

An overload, two-core nodes, `steady` with several nodes a server, `main` with one, its whole minute, and `main` on a disk.
