# A node for each core, four to a process

**Problem.** The aim was twice Kafka's rate on the same cores, in the default layout. That had a node for four cores. On servers of three, its one deciding loop was saturated with half the cores idle, and a closed loop gave 1.1 times Kafka's rate.

**The aim is missed.** A checked open loop holds 1.62 times Kafka's closed one, and 1.38 with TLS, where 1.6 was the aim. The two were not compared again on 32 shared cores.

All figures are from virtual machines of 32 AMD EPYC cores, with files in memory and three servers of three cores. Compare only within a table. Times are µs of the nodes' processors for an event.

## One JVM or several

Two clusters of nine nodes ran side by side, on nine cores each, which slowed both. Each row is one run of a closed loop, for 10 s, after 65 s of load. *Tuned* is a young generation of 96M a node, and huge pages for `malloc`.

| Pair | A server has | Events/s | CPU | Compilers, after 30 s and at the end | Resident, a server |
|---|---|--:|--:|---|--:|
| 1 | Three JVMs, tuned | 13,900 | 598 | 124; 53 | 2.6G |
| | One JVM, tuned | 16,900 | 461 | 51; 11 | 2.7G |
| 2 | Three JVMs, tuned | 13,000 | 654 | 123; 51 | 2.6G |
| | One JVM, tuned | 14,400 | 581 | 40; 16 | 2.3G |
| 3 | Three JVMs | 12,900 | 656 | 135; 74 | 2.4G |
| | Three JVMs, tuned, each pinned to a core | 13,900 | 601 | 150; 47 | 2.7G |

**One JVM won,** by 22% and 10%. Each JVM compiles the same code again, and the loops themselves were cheaper in one, perhaps as they share that code in the caches. Tuning and pinning together gave 8%, and were not timed apart. Pinning was left out.

- **A wrong guess.** We had all but chosen a JVM for each node, as the only earlier pair, with TLS, had equal rates, and the change would have been one constant.
- **Start-up** decided it. On one slow core, a warm-up gave the optimising compiler 3 s of its first 70, or 11 s at normal priority. That was before the warm-up's load was paced. A shared process was warm in 31 s.
- **Memory** differs little, since the logs' memory and the index dominate. But each node has those buffers, so a server that is short of memory now indexes less: 32 cores and 64G get 24 nodes and 1.4T, where they got 8 and 1.7T.
- **Links** go by nodes, so a readout has up to four times as many to a server.
- **Crashes and pauses** are shared by about four cores of one drive, as they were within one large node. The nodes of a process have one zone, or it refuses to start.
- A first set of trials was lost: the host withheld 5 to 7 cores, and rates fell by a third or more.

| Not chosen | Why |
|---|---|
| All of a server's nodes in one JVM | Not built. A drive that hangs would keep the whole server from restarting, and a heap over 32G loses its short pointers |
| A JVM for each node | See above. It is what `evbuf server` did up to `89861a7e`, given `--nodes`. It remains as the fallback for a process that can't start, so that one node's damaged folder keeps no other down |
| Two nodes on a machine of two cores | Not tried. Its network needs the second core, and the links would double |
| Deleting the [I/O threads](io-threads.md) | An existing server keeps its nodes, each with four cores, and so does one that is short of memory. They would lose up to half their rate |

## Why an open loop failed where a closed one held

1. **The compilers,** with a JVM for each node: a fifth of the CPU, after half a minute of load. They now take 1 to 2%.
2. **The ranges.** The closed loop had asked for ranges of 128 events, and nine nodes got 64 by default. At 19,000 events/s, 64 failed and 128 was `ok`, at 372 µs. That is one run each, and the host withheld 0.6 cores in the first, but [earlier pairs](../measurements/server-speed-0.13.md#trials) gave 6 to 14%. Nine nodes in three zones now get 128.
3. **The heap** began at 256M for three nodes, and marking it took 3% as a backlog grew. It now has that much for each. This was not timed alone.
4. **A run that falls behind stays behind.** Claims yield while puts still take only 150 to 300 ms. The backlog leaves the log's memory within a second, its events then cost more, and the buffer fills. A closed loop slows down instead. This is unchanged.

The load was not the limit: it took 0.24 to 0.32 ms an event on 23 cores, and sent 99% of its puts within 12 ms until a run collapsed.

## The comparison

    KAFKA_JAVA_HOME=$JAVA25 testing/comparisons/same-cores /dev/shm pinned --seconds 15 --from 2 --tls-from 1.6 --step 0.15

It ran shortly before 0.17.0's last changes to the put's path and to memory. These are all its runs, but for the warm-ups:

| Round | Kafka | evbuf | With TLS |
|---|---|---|---|
| 1 | 11,949 (700 µs) | 23,898 and 22,106 failed, with 49% and 34% of the puts unsaved; **20,314** (400) | 19,119 failed, with 36% unsaved; **17,327** (473) |
| 2 | 12,530 (660) | **20,314** (379) | **17,327** (487) |
| 3 | 12,538 (660) | **20,314** (396) | 17,327 failed on its backlog, while the host withheld 0.4 cores; **15,534** (517) |

The steps are 1,800 events/s, so the limit lies between 1.62 and 1.76 times Kafka's median. No run had a wrong answer.

## What is left

At 20,314 events/s the nodes use 7.9 of their nine cores. Twice Kafka is 25,000, which at that use needs 315 µs where there are 390.

The profile is of one server at 19,000 events/s, with ranges of 64, by async-profiler 4.1:

| | % | | % |
|---|--:|---|--:|
| Socket writes | 17 | Index and admission, with fingerprints | 12 |
| Socket reads | 9 | Codec | 8 |
| The file | 7 | Raft and the log | 7 |
| Copies into the log | 6 | Netty and links | 6 |
| Gathering claims | 5 | Collector and compilers | 5 |
| Hash and CRC | 3 | All the rest | 15 |

Bytes are nearly half, and no one part has the missing fifth. Claims sent straight from the log, and followers that write from their read buffer, could save the two copies' 11% at most. The rest would have to come from the index and the codec.
