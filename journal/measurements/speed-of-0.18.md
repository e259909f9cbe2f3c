# The speed of 0.18.0 on one machine

**Question.** What does this version carry beside Kafka, 0.16.0 and the first version, and what do C++ and Python pay?
The build was `0439a8d6`, on two quiet virtual machines of 32 AMD EPYC cores: one for Kafka's rows, and one for the rest. Later changes concern only deleted data files and the archiver. [The manual](../../docs/performance.md) has the commands. No report has a violation.

## The targets

| | Target | Measured | |
|---|---|---|---|
| Three servers of three cores, over Kafka | 2 | 1.63 | **Missed.** It needs 315 µs an event, and takes 381 to 405 |
| The same with TLS | 1.6 | 1.24 | **Missed,** and under 0.17.0's 1.38 |
| On 32 shared cores | 2 | 1.50 | **Missed** |
| Nodes' CPU an event at the full size's density, with TLS | 0.7 ms | 1.12 to 1.30 | **Missed** by 60 to 85% |
| Clients' CPU there | Half of 0.16.0's | 0.62 to 0.67 ms | **Not shown.** 0.16.0's 1.3 to 1.9 is of other machines and loads. On `main` the two are equal |
| A C++ readout with its gateway, over Java's CPU | 1.5 | 1.5 to 1.8, and 2.7 to 3.0 at 96 B | **Missed** |
| A C++ filter, likewise | 1.5 | 1.3 to 2.4, and 2.3 to 3.9 at 96 B | **Missed** |
| Python's blocks, over C++'s rate | Two thirds | 0.77 to 1.08 | Holds. The nodes may cap both |
| A filter that reads two subdetectors, over one that reads all | 2 | Not measured | |

The profiles that say why are those of [a node at the highest rate](../decisions/a-node-a-core.md#what-is-left), [clients and nodes at the density](../decisions/cost-of-a-client.md), and [the gateway](../decisions/gateway-cost.md).

## Beside Kafka

Events/s, with the servers' µs an event. These are all runs but the warm-ups. The host withheld 0.2 cores at most.

| Round | Kafka | evbuf | With TLS |
|---|---|---|---|
| Pinned, 1 | 11,790 (710) | 21,222 failed, with 32% of the puts unsaved; **19,454** (396) | 18,275 failed, with 50,912 events left; **16,506** (499) |
| 2 | 11,919 (700) | **19,454** (381) | 16,506 failed, with 65,596 left; **14,738** (536) |
| 3 | 12,426 (680) | **19,454** (405) | **14,738** (502) |
| Shared, 1 | 18,087 (990) | 30,748 failed, with 31% unsaved; **27,131** (571) | |
| 2 | 18,502 (980) | **27,131** (622) | |
| 3 | 17,318 (1,060) | **27,131** (620) | |

Both failures with TLS saved every put, with a p99 of 772 and 400 ms, and failed on the workers' backlog. [0.17.0](../decisions/a-node-a-core.md#the-comparison) held 17,327 twice in three runs on another machine, at about the same CPU.
Claims now yield to puts sooner, which may be the cause. The two versions were not run in turn, and a step is a ninth of the rate.

## `main` beside older versions

Each version ran its own benchmark on 16 cores, with `.seconds=35` and `--scale 2`. 0.16.0 and 0.18.0 took turns on the same cores. The other 16 had the first version beside the former, and the waits and the languages beside the latter.

| Build | Server CPU, ms an event | Clients' | Put p50, ms | p99 | Longest | Largest node, MB |
|---|---|---|---|---|---|---|
| 0.1.0 (`6ce5f7b`) | 2.61; 2.36; 2.42 | 1.12; 1.09; 1.08 | 15; 13; 13 | **944**; 79; 69 | 1,433; 334; 246 | 474 to 497 |
| 0.16.0 (`9de33592`) | 1.17; 1.22; 1.17 | 0.74; 0.77; 0.73 | 11; 11; 10 | 27; 29; 28 | 89; 123; 83 | 729 to 742 |
| 0.18.0 | 1.14; 1.14; **1.25** | 0.72; 0.71; **0.77** | 14; 13; 17 | **37; 35; 43** | 137; 69; 96 | 691 to 710 |

All were `ok` but 0.1.0's first, which saved every put, and whose shortfall was not noted. An event costs the nodes half of what it did in the first version, and **the same as in 0.16.0. Puts take a quarter to a third longer than there,** by the medians. Busier neighbours may be part of that.

## The other workloads

| | Server CPU, ms an event | Clients' | Put p99, ms | Longest |
|---|---|---|---|---|
| `density-16` | 1.20; 1.30; 1.12 | 0.65; 0.67; 0.62 | 86; 91; 78 | 110; 112; 96 |
| `steady-6` at 12,000 events/s; no higher rate was tried | 0.59; 0.58; 0.63 | 0.32; 0.31; 0.34 | 41; 40; 47 | 65; 68; 71 |

| Waits, ms | p99 outside the faults | Longest in the 7 s from each freeze | From each kill |
|---|--:|---|---|
| First run | 16.0 | 240; 369; 289 | 257; **631**; 483 |
| Second | 15.4 | 313; 319; 315 | 299; 537; 131 |
| Third | 20.0 | 350; 352; 303 | 205; 183; 469 |

Four of nine kills took longer than 0.12.0's worst of 0.41 s. These nodes had only eight cores between them, on which a restarted one also compiles.

## The languages

Thousands of fragments/s, and the program's + the gateway's µs a fragment. C++'s filter runs twice in a round: after its own readout, and after Python's.

| | 96 B | 3 KB | 48 KB |
|---|---|---|---|
| Java puts | 896; 830; 909 | 259; 224; 281 | 19.3; 19.4; 22.8 |
| | 0.57; 0.56; 0.60 | 3.27; 4.20; 3.03 | 44; 54; 39 |
| C++ puts | 677; 576; 755 | 250; 229; 274 | 15.6; 15.9; 16.5 |
| | 0.79+0.93; 0.68+0.96; 0.67+0.96 | 1.83+4.13; 2.23+4.80; 1.67+3.67 | 21+55; 27+56; 20+48 |
| Python puts | 571; 468; 582 | 221; 220; 241 | 14.8; 12.6; 17.8 |
| | 1.49+0.85; 1.71+1.04; 1.44+0.76 | 3.70+4.57; 3.57+4.40; 3.00+3.77 | 38+54; 46+62; 31+46 |
| Java filters | 487; 493; 576 | 154; 129; 184 | 19.0; 22.3; 20.6 |
| | 1.39; 1.33; 1.46 | 6.83; 7.43; 5.63 | 33; 53; 35 |
| C++ filters | 376; 381; 420 | 128; 114; 162 | 16.8; 17.4; 19.1 |
| | 2.49+1.49; 2.42+1.44; 2.29+1.33 | 5.73+5.10; 6.67+5.97; 4.87+4.10 | 29+45; 29+42; 26+36 |
| Again | 432; 272; 423 | 126; 137; 159 | 15.9; 13.7; 20.9 |
| | 2.26+1.33; 3.24+1.93; 2.08+1.24 | 5.67+5.13; 5.47+4.50; 4.90+3.93 | 31+48; 35+55; 26+36 |

## What the manual said until now

These are of 0.13.0, of 0.12.0 where marked *, or of [a build shortly before 0.17.0](one-host-targets.md) where marked †. Still older ones are those of [Kafka and Valkey on a disk](measurements-before-0.5.md), and of [an overload, single calls and the archiver](figures-before-0.12.md).

### Rates with files in memory, on shared cores

| Workload | Servers x nodes | Events/s | Result | Server CPU, ms an event |
|---|---|--:|---|---|
| `steady`, 30 s | 3 x 4 | 25,000 | `ok` in three runs of five. The others had 37 and 44% of their puts refused. One at 28,000 failed | 0.43 |
| The same job on Kafka 4.4, without leases | 3 brokers | 17,400 to 18,500 | Its limit, in three closed loops | 1.00 to 1.10 |
| `main`, 35 s: bursts of twice the rate, and a server killed * | 3 x 2 | 9,000 | `ok` in two runs of two | 0.74 to 0.83 |
| `small`: fragments of 128 bytes, on [0.17.0](heavy-readout.md) | 4 x 1 | 40,000 | Not `ok`, where 0.16.0 was. After the kill, 49,695 of 64 million puts went unsaved, and with fewer cores millions | 0.13 |
| `large`: events of 15 MB, on 0.17.0 and ten cores | 6 x 1 | 50 | Not `ok` in its one run: 220 puts were refused, [probably for want of room](../decisions/ranges-by-size.md#the-workload-is-still-not-ok) | 77 |

A short run doesn't show that a rate lasts. Near the limit, a run either keeps up or has many puts refused, so leave a margin.
Past it, nine nodes on two cores saved 59 to 68% of their capacity in whole events when offered 1.3 times that, and 35 to 58% when offered twice. †

### Rates and waits on a disk

| What | Measured on 0.12.0, unless marked |
|---|---|
| Six nodes on one disk: `steady-6`, 15 s | 14,000 events/s, `ok` in its one run |
| Disk bytes a payload byte there | 2.07 |
| Put p99 at 1,000 events/s † | 15 to 17 ms on `steady`, where 0.16.0 had 13 to 15 |
| Longest put wait when an owner is killed, and restarts | 0.20 to 0.41 s |
| When an owner is frozen | 0.29 to 0.33 s |

The six nodes wrote 2,270 MiB/s, a little more than six plain writers that sync each MiB. A large backlog can be much slower, if [the disk's cache](../decisions/lasting-overload.md#why-the-disk-falls) fills.

The longest waits cover three runs of `steady` on three nodes. Each had 15 quiet seconds, then three freezes, then three kills.

## The release's last runs

On `0b258c99`, `./evbuf demo` and `main` were `ok`, the latter's longest put 215 ms. `small` gave no verdict within 130 s, while the host withheld 7.5 cores in the mean. So it is not known to be mended.
