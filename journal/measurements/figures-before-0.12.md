# Figures that the manual gave before 0.12.0

[Performance](../../docs/performance.md) keeps to the last release. These older figures were gathered there. Those [in memory](server-speed-0.11.md), and those
[beside Kafka and Valkey on a disk](measurements-before-0.5.md), have entries of their own. The machine had 32 AMD EPYC cores, unless a figure names another.

## Rates and waits on a disk

The waits under faults are of 0.5.0, and the rest of `d7645a0`. Other entries have
[the earlier runs and the profile](one-machine-speed.md), and [the later ones](../decisions/lasting-overload.md#the-figures).

| | Workload | Measured |
|---|---|---|
| Steady rate of six nodes | `steady-6 --scale 12.1` | 12,100 events/s for 15 s, `ok` in three runs of three |
| Server CPU there | | 0.39 to 0.41 ms an event |
| Disk bytes a payload byte there | | 2.07; 2.2 to 2.4 in `main`, whose backlog gets third copies |
| Through bursts and a kill | `main --scale 5.5` | 5,500 events/s, `ok` in two runs of three. In the third the disk slowed, and 17% of the puts were unsaved |
| Twice the capacity of three nodes, for a minute | `overload`, at 18,000 events/s | 7,500 and 8,650 events/s finished in two runs, of a capacity near 9,000. Whole events held 99% of the saved fragments |
| Put p99 at 1,000 events/s | `steady` | 10 to 11 ms, at `9006b1b`; 0.5.0 had 9 to 10 |
| Longest put wait: owner killed | `steady`, with three faults | 0.22 to 0.43 s |
| Owner frozen | | 0.38 to 0.73 s |
| One disk slow | | 0.09 to 0.13 s |

The disk limits both rates: this one writes 2,700 MiB/s, but 520 once about 13 GB of distinct blocks have just been written. A *bare pipeline*, which only moves,
checksums and syncs three copies of the same bytes, held 11,000 events/s at 0.24 to 0.30 ms of CPU an event. It is not part of this project.

The waits under faults were taken with three clusters on the machine at once. To repeat them, copy `steady.json`, set `seconds` to 18, add
`{"at_s": 2, "do": "kill", "target": "busiest", "for_s": 2}` at 2, 9 and 16 s (or `pause`, or `slow_disk`), and read `put_ms.max`.

    ./evbuf bench workloads/steady-6.json --scale 12.1 --seed 1 --data /data/scratch --report steady.json
    ./evbuf bench workloads/main.json --find-max

## A full buffer

Three nodes of 512M that one of four Python readouts has filled drain at 3,300 to 3,600 events/s of 4 x 8 KB, on six cores of an AMD EPYC:
`tools/full-drain --capacity 512M`. [Its entry](../decisions/full-buffer.md#the-drain) has other cases.

## Single parts

All but the gateway's were taken on a busy machine, so read them as a floor; the first two are from before 0.5.0. The programs are in `org.evbuf.bench.measure`, and
[their entry](single-parts.md) has their commands and full tables.

| What | Measured | By |
|---|---|---|
| One call with 2 KB fragments, on tmpfs | Medians: put, claim and delete 0.4 to 0.6 ms, get 0.3 ms | `CallTimes` |
| One Java thread putting, on tmpfs | 409,000 to 640,000 fragments/s | `CallTimes` |
| One readout through a gateway | C++ 270,000 to 320,000 fragments/s, for 2.3 times Java's CPU; Python 100,000 to 120,000 | `tools/library-rates` |
| One filter through a gateway, sharing eight cores with it and three nodes | With an empty handler, C++ 4,500 to 5,600 events/s, Python 2,700 to 2,800. With 20 ms, 32 slots are 94 to 99% busy | [The same](../decisions/claiming-ahead.md#measured) |
| One archiver on two cores | 181 MB/s, in one run | `ArchiveRate` |
| TLS, in frames of 128 KiB | 1.1 s of CPU a GB at both ends together, against 0.6 s without, in one run | `LinkCost` |
| A node accepts a link | 1.7 ms of CPU, or 5 ms while cold | `HandshakeCost` |
