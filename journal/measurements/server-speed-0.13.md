# What a server of 0.13.0 carries

**Question.** With several nodes a server, does `steady` reach twice Kafka's rate, and what stops it?
It reaches 1.4 times. Most of the gain over [0.12.0's figures](server-speed-0.12.md) comes from the layout: 0.12.0 itself held 26,000 events/s once with four nodes a server.
The one change for speed is ranges of 128 events from 12 nodes on, not 16. No run that gave a report had a violation.

| | Target | Measured | |
|---|---|---|---|
| `steady` on three servers, over the median of three Kafka brokers | 2 | 1.4 with four nodes each, in two runs | Missed |
| With one node a server, events/s | 20,000, three times | `ok` in one run of three | Missed |
| `small` at scale 1 | `ok` three times | `ok` three times | Met |
| `large` at scale 1 | `ok` three times | 70 puts refused in its one run | Missed |

## Method

The machines and Kafka's command are [as for 0.11.0](server-speed-0.11.md#method). But `steady` now runs its whole 30 s, after 7.5 s of warming up. Kafka has 15 s after 10.
For N nodes a server:

    jq --argjson n 4 '.cluster={nodes: (3*$n), nodes_per_server: $n, capacity_mb: (500/$n|floor)}' workloads/steady.json > w.json
    ./evbuf bench w.json --scale 25 --seed 2 --data /dev/shm/bench --report report.json

Each letter below is a fresh machine, and they differ in speed, so compare only within one. Times are ms, and CPU is the nodes' for an event.
*Withheld* is how many cores the host kept from the machine, averaged over a turn of one or two runs. *Stopped* means that the cluster fell so far behind that the load generator's heap filled, and no answer was checked.

## The final figures

The builds of a machine took turns, and a rate was lowered after a failure, except the 20,000. Cells list seeds 1 to 3. 0.13.0 is `eebab9ce`, a few fixes before the release, and 0.9.1 is `3c4bf8c9`.

| Machine | Build | Events/s | Result | Put p99 | CPU | Withheld |
|---|---|---|---|---|---|---|
| G | 0.13.0, 3 x 4 | 28,000; 25,000; 25,000 | Stopped; `ok`; `ok` | -; 84; 71 | -; 0.43; 0.43 | 1.6; 1.1; 0 |
| | 0.13.0, 3 x 1 | 20,000 | 32% refused; 11% refused; `ok` | 5,202; 3,023; 83 | 0.35; 0.41; 0.42 | The same turns |
| | 0.9.1, 3 x 1 | 10,000; 9,000; 9,000 | 28% refused; `ok`; `ok` | 3,369; 96; 52 | 0.37; 0.39; 0.34 | 0.1; 0.2; 0.1 |
| | Kafka | 17,400; 17,900; 18,500 | A closed loop | | 1.10; 1.00; 1.02 | The same turns |
| F | `8a0d2cc5`, with ranges of 64, 3 x 5 | 27,000; 25,000; 25,000 | 28% refused; `ok`; `ok` | 4,891; 163; 99 | 0.65; 0.65; 0.58 | 0.3; 0.6; 0.1 |
| | Kafka | 14,600; 13,300; 16,200 | A closed loop | | 1.15; 1.19; 1.14 | 1.6; 2.5; 0.1 |

F would give 1.7 times Kafka, but there Kafka had the worse turns. The two failures at 20,000 fell in disturbed turns. 0.12.0 did not run beside them, so they don't rule out a loss since then.

`small` and `large` ran unchanged on H, with no other build between them.

| Workload | Result | Put p99 | Longest | CPU | Withheld |
|---|---|---|---|---|---|
| `small` | All `ok` | 181; 145; 291 | 400; 464; 864 | 0.11; 0.11; 0.12 | 0; 0; 0.1 |
| `large`, seed 3 | 70 puts refused | 87 | 265 | 77 | 0.5 |

Single runs of earlier versions refused 30 to 80 puts of `large`, [for want of 2.5% more room](../decisions/ranges-by-size.md#the-workload-is-still-not-ok). This run's refusals were not traced.

## What limits it

**With few nodes, the deciding loops.** At 20,000 events/s on three nodes the busiest thread takes 80% of a core, and 17 cores are idle. At 25,000 on twelve, the loops take about 70%, and 15 are idle.

| Cores at 25,000 events/s, 3 x 4, seed 3 | In the program | In the kernel |
|---|--:|--:|
| Twelve loops | 4.4 | 3.3 |
| Their writers | 0.2 | 1.1 |
| Their compilers and collectors | 0.6 | |
| The load's clients | 3.1 | 1.8 |
| Its pacers | 1.0 | 0.2 |

**With many, the compilers.** Each JVM compiles the same code again. Five seconds into a run, the compilers still took 0.8 to 2.1 cores in the `ok` runs of fifteen nodes, and 5 to 7 with eighteen.

**The roofline.** Nodes and load take 0.70 ms an event, so 32 cores would give 46,000 events/s. But the caches suggest 16 cores of two threads each, and the cost rises as they fill.
On A, `memcpy` between large buffers moved 8.8 GB/s on one thread, 29 on four and 37 on 32. An event of 82 KB is copied [nine times on the nodes](../decisions/deferred-copies.md#the-roofline), and twice each by its readouts and its worker.
If no copy found its bytes in a cache, that would allow 35,000 events/s, which is just the target. So twice Kafka on one host probably needs fewer copies, not more threads.

**A run that falls behind stays behind.** Its claims then come from the file, and finished events halve, as in [bug 3](../bugs/03-collapse-near-capacity.md). So a lossless rate needs idle cores to spare.

## Trials

**Each row is one run.** *Young* gives two-core nodes of a large machine a young generation of 120 to 150 MB (`bb2aadc6`). *Huge* is `GLIBC_TUNABLES=glibc.malloc.hugetlb=1`.
*Deferred* is [the log's copy off the loop](../decisions/deferred-copies.md). A number is the range's width. The base is 0.12.0, and for E's changed builds `600e0f27`.

| Machine | Layout | Changes | Events/s | Result | CPU | The load's | Withheld |
|---|---|---|--:|---|--:|--:|--:|
| A, 15 s | 3 x 1 | | 20,000 | 19% refused | 0.42 | 0.44 | 0.1 |
| | 3 x 2 | | 24,000 | `ok` | 0.59 | 0.37 | 0.5 |
| | 3 x 3 | | 24,000 | 12% refused | 0.88 | 0.40 | 1.1 |
| | 3 x 4 | | 24,000 | `ok` | 0.51 | 0.31 | 0.4 |
| | 3 x 2 | Huge, and two I/O threads for three | 28,000 | 25% refused | 0.56 | 0.44 | 0 |
| C | 3 x 1 | | 20,000 | `ok` | 0.42 | 0.28 | 0 |
| | | Deferred | 20,000 | `ok` | 0.44 | 0.28 | 0.2 |
| | | Deferred, huge, 128 | 20,000 | `ok` | 0.41 | 0.26 | 0 |
| | 3 x 5 | | 28,000 | Stopped | | | 1.4 |
| | | Young, huge | 28,000 | `ok` | 0.54 | 0.32 | 0.6 |
| | | Young, huge, 128 | 28,000 | `ok` | 0.46 | 0.28 | 0.3 |
| D | 3 x 5 | Young, huge, and 128 or 256 | 35,000 | Both stopped | | | 0; 0.3 |
| | 3 x 6 | Young, with the optimising compiler; huge in the last two | 31,000; 31,000; 35,000 | All stopped | | | 0.1; 0.4; 0 |
| E | 3 x 4 | | 26,000 | `ok` | 0.49 | 0.29 | 0.1 |
| | | Young | 26,000 | 9% refused | 0.62 | 0.38 | 0.8 |
| | | Young, huge | 26,000 | `ok` | 0.50 | 0.31 | 0.1 |
| | | Young, 128 | 26,000 | `ok` | 0.42 | 0.27 | 0.3 |
| | 3 x 5 | Young | 26,000 | `ok` | 0.53 | 0.31 | 0.1 |
| | | Young, 128 | 26,000 | `ok` | 0.50 | 0.30 | 0.1 |

On B the host withheld 1.3 to 10 cores, and all six runs failed, at 23,000 to 34,000 events/s.

- **Ranges of 128 stay.** They saved 14% and 6% in two pairs, and 13% against 0.12.0 on 3 x 4. Their effect on waits in bursts, with 12 to 15 small machines, was not measured.
- **Four nodes without I/O threads cost less than two with them,** on a server of ten cores that shares them with the load. The default of four cores a node was not changed on that evidence.
- **A wrong guess:** that the young generation and huge pages had made C's 28,000 pass. On E they gained nothing, so both stay out.
  On F, without them, the collectors of fifteen nodes took 0.4 to 1.1 cores, against 0.2 elsewhere with them. So the young generation deserves another trial there.
- **The deferred copy** took the busiest thread from 80% to 72% and saved no CPU, as before. It stays out.
- **`large` with ranges of one event,** cut to 8 s, still had 20 puts refused.

## Not measured

An overload at 1.3 times the capacity or twice, TLS, `main`, anything on a disk, and machines of two cores.

## Three nodes beside 0.12.0

Were the failures at 20,000 events/s a regression? `560fc52b` and `c5ad1c4e` took turns on another machine, for 20 s each with `capacity_mb` 500. **Neither held that rate,** and they did alike.

| Build | Puts refused | CPU, ms an event |
|---|---|---|
| 0.12.0 | 8%; 21%; 28% | 0.44; 0.39; 0.37 |
| 0.13.0 | 23%; 11%; 7% | 0.37; 0.41; 0.44 |
