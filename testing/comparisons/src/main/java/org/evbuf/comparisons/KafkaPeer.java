package org.evbuf.comparisons;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.KafkaShareConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.RangeAssignor;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.serialization.ByteBufferDeserializer;
import org.apache.kafka.common.serialization.LongDeserializer;
import org.apache.kafka.common.serialization.LongSerializer;
import org.jspecify.annotations.Nullable;

/**
 * Event building on Kafka. A block of consecutive events goes to one partition number. Readouts may
 * be spread over several co-partitioned topics, so that their fsyncs do not queue on one log's
 * lock.
 */
public final class KafkaPeer {
  private static final String BUILT = "built";
  private static final long COMMIT_INTERVAL_NS = 50_000_000;

  private final Options options;
  private final Load load;
  private final int partitions;
  private final int block;
  private final int shareWorkers;
  private final List<String> topics;
  private final Map<TopicPartition, RecordsToDelete> committed = new ConcurrentHashMap<>();
  private final Map<Builder, Integer> assigned = new ConcurrentHashMap<>();

  private KafkaPeer(Options options) {
    this.options = options;
    partitions = options.number("partitions", 6);
    block = options.number("block", 256);
    shareWorkers = options.number("share-workers", 0);
    load = new Load(options, shareWorkers > 0 ? 6 : 3);
    topics = IntStream.range(0, options.number("topics", 1)).mapToObj(i -> "frag" + i).toList();
  }

  public static void main(String[] args) {
    Threads.runOrFail(() -> new KafkaPeer(new Options(args)).run());
  }

  private void run() throws Exception {
    Admin admin = Admin.create(config("admin.", Map.of()));
    createTopics(admin);
    int workers = Math.min(partitions, options.number("workers", partitions));
    for (int i = 0; i < workers; i++) {
      Threads.spawn("builder", new Builder()::run);
    }
    for (int i = 0; i < shareWorkers; i++) {
      Threads.spawn("share", this::shareWorker);
    }
    List<IntConsumer> readouts =
        IntStream.range(0, Payload.READOUTS).parallel().mapToObj(this::readout).toList();
    while (assigned.values().stream().filter(n -> n > 0).count() < workers) {
      Thread.sleep(20);
    }
    if (options.isOn("trim")) {
      Threads.spawn("trim", () -> trim(admin));
    }
    load.run("kafka", readouts);
  }

  /**
   * Leaders go round the brokers, so each broker (the fault's victim too) leads some partitions.
   */
  private void createTopics(Admin admin) throws Exception {
    while (admin.describeCluster().nodes().get().size() < 3) {
      Thread.sleep(50);
    }
    List<String> names = new ArrayList<>(topics);
    if (shareWorkers > 0) {
      names.add(BUILT);
      var earliest = new ConfigEntry("share.auto.offset.reset", "earliest");
      admin
          .incrementalAlterConfigs(
              Map.of(
                  new ConfigResource(ConfigResource.Type.GROUP, "filters"),
                  List.of(new AlterConfigOp(earliest, AlterConfigOp.OpType.SET))))
          .all()
          .get();
    }
    List<NewTopic> wanted = new ArrayList<>();
    for (int t = 0; t < names.size(); t++) {
      Map<Integer, List<Integer>> replicas = new HashMap<>();
      for (int p = 0; p < partitions; p++) {
        replicas.put(p, List.of((p + t) % 3 + 1, (p + t + 1) % 3 + 1, (p + t + 2) % 3 + 1));
      }
      wanted.add(new NewTopic(names.get(t), replicas));
    }
    admin.createTopics(wanted).all().get();
  }

  // The callback takes the outcome of each send.
  @SuppressWarnings("FutureReturnValueIgnored")
  private IntConsumer readout(int readout) {
    KafkaProducer<Long, byte[]> producer = producer("producer.");
    String topic = topics.get(readout % topics.size());
    producer.partitionsFor(topic);
    byte[] fragment = new byte[Payload.BYTES]; // send() copies it before returning
    return event -> {
      Payload.fill(event, readout, fragment);
      long key = (long) event * Payload.READOUTS + readout;
      producer.send(
          new ProducerRecord<>(topic, event / block % partitions, key, fragment),
          (meta, error) -> {
            if (error != null) {
              Threads.fail(error);
            }
            load.acked(event, readout);
          });
    };
  }

  private KafkaProducer<Long, byte[]> producer(String prefix) {
    Map<String, Object> defaults =
        Map.of(
            "acks",
            "all",
            "enable.idempotence",
            true,
            "enable.metrics.push",
            false,
            "linger.ms",
            5,
            "batch.size",
            block * (Payload.BYTES + 24) + 1024,
            "max.request.size",
            16 << 20,
            "buffer.memory",
            128 << 20,
            "send.buffer.bytes",
            -1);
    return new KafkaProducer<>(
        config(prefix, defaults), new LongSerializer(), new ByteArraySerializer());
  }

  private Map<String, Object> config(String prefix, Map<String, Object> defaults) {
    Map<String, Object> config = new HashMap<>(defaults);
    config.put("bootstrap.servers", options.text("servers", ""));
    config.putAll(options.prefixed("client."));
    config.putAll(options.prefixed(prefix));
    return config;
  }

  /** Frees the log below the committed offsets, for runs that would outgrow their storage. */
  private void trim(Admin admin) throws Exception {
    while (true) {
      Thread.sleep(250);
      if (!committed.isEmpty()) {
        admin.deleteRecords(new HashMap<>(committed)).all().get();
      }
    }
  }

  /** Leases built events one record at a time, checks them and acknowledges them. */
  private void shareWorker() {
    var consumer =
        new KafkaShareConsumer<>(
            config("share.", Map.of("group.id", "filters", "receive.buffer.bytes", -1)),
            new LongDeserializer(),
            new ByteBufferDeserializer());
    consumer.subscribe(List.of(BUILT));
    while (true) {
      List<Integer> held = new ArrayList<>();
      for (var record : consumer.poll(Duration.ofMillis(500))) {
        int event = record.key().intValue();
        ByteBuffer bytes = record.value();
        for (int s = 0; s < Payload.READOUTS; s++) {
          Payload.check(event, s, bytes.slice(bytes.position() + s * Payload.BYTES, Payload.BYTES));
        }
        if (load.delivered(event)) {
          held.add(event);
        }
      }
      if (held.isEmpty()) {
        continue;
      }
      consumer.commitSync().values().forEach(error -> error.ifPresent(Threads::fail));
      load.finished(held.size());
    }
  }

  /** An event that still lacks fragments. */
  private static final class Partial {
    final ByteBuffer[] fragments = new ByteBuffer[Payload.READOUTS];
    final Map<TopicPartition, Long> firstOffsets = new HashMap<>();
    int count;
  }

  /**
   * One member of the consumer group: assembles events and commits behind the oldest partial one.
   */
  private final class Builder {
    private final KafkaConsumer<Long, ByteBuffer> consumer =
        new KafkaConsumer<>(
            config(
                "consumer.",
                Map.of(
                    "group.id",
                    "builders",
                    "partition.assignment.strategy",
                    RangeAssignor.class.getName(),
                    "enable.auto.commit",
                    false,
                    "enable.metrics.push",
                    false,
                    "auto.offset.reset",
                    "earliest",
                    "max.poll.records",
                    20_000,
                    "max.partition.fetch.bytes",
                    8 << 20,
                    "receive.buffer.bytes",
                    -1)),
            new LongDeserializer(),
            new ByteBufferDeserializer());
    private final @Nullable KafkaProducer<Long, byte[]> forwarder =
        shareWorkers > 0 ? producer("forward.") : null;
    private final Map<Integer, Partial> partials = new LinkedHashMap<>();
    private final Map<TopicPartition, Long> positions = new HashMap<>();
    private final List<Future<?>> forwards = new ArrayList<>();
    private List<Integer> uncommitted = new ArrayList<>();
    private boolean committing;

    void run() throws Exception {
      consumer.subscribe(topics);
      long lastCommitNs = System.nanoTime();
      while (true) {
        var records = consumer.poll(Duration.ofMillis(10));
        if (positions.isEmpty()) {
          assigned.put(this, consumer.assignment().size());
        }
        for (TopicPartition partition : records.partitions()) {
          var batch = records.records(partition);
          for (var record : batch) {
            add(partition, record);
          }
          positions.put(partition, batch.get(batch.size() - 1).offset() + 1);
        }
        if (!committing
            && !uncommitted.isEmpty()
            && System.nanoTime() - lastCommitNs >= COMMIT_INTERVAL_NS) {
          lastCommitNs = System.nanoTime();
          commit();
        }
      }
    }

    private void add(TopicPartition partition, ConsumerRecord<Long, ByteBuffer> record) {
      int event = (int) (record.key() / Payload.READOUTS);
      int readout = (int) (record.key() % Payload.READOUTS);
      Partial partial = partials.computeIfAbsent(event, e -> new Partial());
      partial.firstOffsets.putIfAbsent(partition, record.offset());
      if (partial.fragments[readout] == null) {
        partial.count++;
      }
      partial.fragments[readout] = record.value();
      if (partial.count < Payload.READOUTS) {
        return;
      }

      partials.remove(event);
      if (forwarder == null) {
        for (int s = 0; s < Payload.READOUTS; s++) {
          Payload.check(event, s, partial.fragments[s]);
        }
        if (load.delivered(event)) {
          uncommitted.add(event);
        }
      } else {
        ByteBuffer whole = ByteBuffer.allocate(Payload.EVENT_BYTES);
        for (ByteBuffer fragment : partial.fragments) {
          whole.put(fragment);
        }
        forwards.add(
            forwarder.send(
                new ProducerRecord<>(BUILT, partition.partition(), (long) event, whole.array())));
        uncommitted.add(event);
      }
    }

    private void commit() throws Exception {
      for (Future<?> forward : forwards) {
        forward.get();
      }
      forwards.clear();
      Map<TopicPartition, Long> safe = new HashMap<>(positions);
      for (Partial partial : partials.values()) {
        partial.firstOffsets.forEach(
            (partition, offset) -> safe.merge(partition, offset, Math::min));
      }
      Map<TopicPartition, OffsetAndMetadata> offsets = new HashMap<>();
      safe.forEach((partition, offset) -> offsets.put(partition, new OffsetAndMetadata(offset)));
      List<Integer> events = uncommitted;
      uncommitted = new ArrayList<>();
      committing = true;
      consumer.commitAsync(
          offsets,
          (done, error) -> {
            committing = false;
            if (error != null) {
              uncommitted.addAll(events);
              return;
            }
            if (forwarder == null) {
              load.finished(events.size());
            }
            safe.forEach(
                (partition, offset) ->
                    committed.put(partition, RecordsToDelete.beforeOffset(offset)));
          });
    }
  }
}
