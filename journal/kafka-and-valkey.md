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
