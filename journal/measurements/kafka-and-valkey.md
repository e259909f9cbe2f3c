# Tuning Kafka and Valkey for the comparison

A comparison with an untuned system says nothing, so each row of `testing/comparisons/compare` has the best settings from the search
below. It ran on one machine of 32 cores whose disk takes 2,180 MB/s, with Kafka 4.4.0 on Java 25 and Valkey 9.1.0. No one
configuration of Kafka gave both its highest rate and its shortest wait.

| Kafka's highest rate, with fsync | Events/s |
|---|---|
| 1 topic of 6 partitions, blocks of 256 events, linger 5 ms | 3,270 |
| 12 partitions, blocks of 512, linger 20 ms | 4,980 |
| Blocks of 1,024, an index interval of 4 MB | 6,130 |
| 4 topics of 6 partitions, linger 50 ms | 7,500 to 7,900, near the disk's limit |

| Kafka at 1,000 events/s, with fsync | Put p50, ms |
|---|---|
| 1 topic, 5 requests in flight | 568 |
| 1 request in flight | 216 |
| 3, 6 and 12 topics | 66, 39, 36 |
| 6 topics, an index interval of 1 MB | 27 |

Lingers of 0 to 15 ms, 4 to 24 I/O threads, 2 to 4 fetchers, preallocation and 3 partitions a topic gave nothing better.
The counters point to the lack of a group commit: each producer's batch is flushed alone, and again on the followers, so
the device sees 6,000 to 7,000 flushes a second. The share group's row is tuned only lightly.

| Valkey's highest rate | Events/s |
|---|---|
| 3 shards, pipelines of 64, 256 and 1,024 | 2,690, 3,250, 3,040 |
| 3 shards, `io-threads 3` | 1,410 |
| 9 and 16 shards | 6,380, 6,020 |

Each Valkey process syncs on its one thread, so more shards help and longer pipelines don't. Packing many fragments into
one value was not tried.

The harness speaks RESP through a small class of its own, so that no client library's pooling or copying counts against
Valkey. It is outside the Maven reactor because Kafka's broker is a large download that no user of evbuf needs.

## The harness, as of 0.12.0

Each row starts its servers on 127.0.0.1, runs the load, prints one line of JSON, stops the servers and deletes its data.
It fails on a wrong byte, a put that is never acknowledged or an event that is never finished.

| Row | What it measures | Look at |
|---|---|---|
| `kafka-max`, `valkey-max` | The highest rate, in a closed loop | `events_per_s`, `server_cpu_ms_per_event` |
| `kafka-leases-max` | The same with a lease on each event, by a share group | the same |
| `kafka-1000`, `valkey-1000` | 1,000 events/s, in an open loop | `put_ms`, `server_cpu_ms_per_event` |
| `kafka-kill`, `kafka-freeze` | SIGKILL or SIGSTOP to a broker at 1,000 events/s | `put_ms.max` |
| `kafka-tuned-kill`, `kafka-tuned-freeze` | The same with Kafka's timeouts cut to 500 ms | `put_ms.max` |

Each row has the best settings [that were found for it](kafka-and-valkey.md). To try others, call `kafka.sh` or
`valkey.sh` with `--data DIR` and these:

| Option | Meaning |
|---|---|
| `--mode max`, `--window N` | A closed loop with at most N events unfinished |
| `--mode fixed`, `--rate N` | An open loop at N events/s |
| `--warmup S`, `--seconds S` | Seconds before measuring, and seconds measured |
| `--max-gb N` | The storage limit (24). It cuts a run short if nothing is deleted |
| `--port N` | The first port (19400 for Kafka, 19500 for Valkey) |
| `--server.NAME VALUE` | Any server setting |
| Kafka: `--fsync on\|off`, `--trim on\|off` | Flush every message (on); delete the log below the committed offsets (off) |
| Kafka: `--topics`, `--partitions`, `--block`, `--workers`, `--share-workers` | The layout |
| Kafka: `--producer.NAME`, `--consumer.NAME`, `--share.NAME`, `--forward.NAME`, `--client.NAME` | Client settings |
| Kafka: `--fault KILL\|STOP` | Signals the first broker, one second into the measured time |
| Valkey: `--shards`, `--workers-per-shard`, `--batch`, `--claim` | The layout, and the pipelines' sizes |

## Method

**Kafka** has 3 brokers and 3 separate controllers, with `min.insync.replicas=2`, `acks=all`, idempotence and a flush after
every message. Readouts are spread over co-partitioned topics, and a block of consecutive events goes to one partition
number. A consumer group assembles events and commits behind the oldest partial one. For leases, it forwards whole events
to a second topic, which a share group reads; so that row stores six copies.

**Valkey** has shards of a primary and two replicas, with `appendfsync always`. A put is a pipeline of `HSETNX`, one Lua
call that queues complete events, and `WAITAOF 1 1`. Claims, with a token and a deadline, and deletes are Lua calls that
`WAITAOF` also makes durable.

| Field | Meaning |
|---|---|
| `events_per_s` | Events whose commit, acknowledgement or delete was answered in the measured time |
| `put_ms` | From when a put was due until it was acknowledged |
| `complete_to_worker_ms` | From an event's last acknowledgement until a worker had checked it |
| `server_cpu_ms_per_event` | User plus system time of all servers. It means nothing after a SIGKILL |
| `disk_*` | From the device's counters, so they include other programs' writes |

- Nothing here checks durability by cutting the power.
