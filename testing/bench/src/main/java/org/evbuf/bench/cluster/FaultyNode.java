package org.evbuf.bench.cluster;

import java.io.BufferedReader;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.evbuf.bench.workload.Workload.Fault;
import org.evbuf.monitor.ChangeLog;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.net.Credentials;
import org.evbuf.protocol.net.Link;
import org.evbuf.server.node.DataFile;
import org.evbuf.server.node.Node;
import org.evbuf.server.node.NodeOptions;
import org.evbuf.server.node.Wiring;
import org.evbuf.warmup.WarmUp;
import org.slf4j.LoggerFactory;

/**
 * The main class of a benchmark's node: an ordinary node, with the means for the workload's faults
 * between it and its disk and peers. It obeys {@link Order}s on standard input and exits when that
 * closes, so it never outlives the benchmark.
 */
public final class FaultyNode implements Wiring {
  /** Starts each line meant for the benchmark, since a profiler may write there too. */
  static final String REPLY = "bench:";

  /** The faults that need these means. The others are applied from outside the process. */
  static final Set<Fault.Kind> WIRED =
      Set.of(
          Fault.Kind.ISOLATE,
          Fault.Kind.SLOW_DISK,
          Fault.Kind.POWER_LOSS,
          Fault.Kind.ROLLBACK,
          Fault.Kind.CORRUPT);

  private static final int CORRUPTED_BYTES = 5;

  /** What the benchmark may ask. Each is one line, with one argument, and is answered with one. */
  enum Order {
    ISOLATE,
    SLOW_DISK,
    CUT_POWER,
    COPY_DISK,
    PICK_SYNCED
  }

  private final Set<Fault.Kind> faults;
  private final Isolation isolation = new Isolation();
  private final Map<Order, Handler> handlers = new EnumMap<>(Order.class);

  private interface Handler {
    void obey(String argument, StringBuilder reply) throws IOException;
  }

  private FaultyNode(Set<Fault.Kind> faults) {
    this.faults = faults;
    handlers.put(Order.ISOLATE, (on, reply) -> isolation.setIsolated(Boolean.parseBoolean(on)));
  }

  /**
   * Takes the folder, the capacity in bytes, where to listen, its address, the seeds, its
   * credentials or an empty word, its zone, and then the kinds of fault.
   */
  public static void main(String[] args) throws IOException, InterruptedException {
    FaultyNode wiring =
        new FaultyNode(
            Arrays.stream(args).skip(7).map(Fault.Kind::valueOf).collect(Collectors.toSet()));
    Thread orders = new Thread(wiring::obeyUntilInputCloses, "bench-orders");
    orders.setDaemon(true);
    orders.start();
    NodeOptions options =
        NodeOptions.of(Path.of(args[0]), Long.parseLong(args[1]), args[2])
            .withAdvertise(args[3])
            .withZone(args[6])
            .withSeeds(List.of(args[4].split(",")))
            .withCredentials(
                args[5].isEmpty()
                    ? Credentials.none(Role.NODE)
                    : Credentials.load(Path.of(args[5])));
    try (Node node = WarmUp.startNode(options, wiring);
        Closeable unused = ChangeLog.follow(node::snapshot)) {
      System.out.println(REPLY);
      node.await();
    }
  }

  /**
   * Only the fault injectors that the workload needs are wired in, so that other workloads pay
   * nothing.
   */
  @Override
  public synchronized DataFile file(DataFile real) {
    DataFile file = real;
    if (faults.contains(Fault.Kind.ROLLBACK)) {
      UndoFile undo = new UndoFile(file);
      handlers.put(Order.COPY_DISK, (journal, reply) -> undo.startCopy(Path.of(journal)));
      file = undo;
    }
    if (faults.contains(Fault.Kind.CORRUPT)) {
      WatchedFile watched = new WatchedFile(file);
      handlers.put(
          Order.PICK_SYNCED,
          (seed, reply) ->
              Arrays.stream(
                      watched.pickSynced(
                          CORRUPTED_BYTES, new SplittableRandom(Long.parseLong(seed))))
                  .forEach(position -> reply.append(position).append(' ')));
      file = watched;
    }
    if (faults.contains(Fault.Kind.POWER_LOSS)) {
      VolatileFile cache = new VolatileFile(file);
      handlers.put(Order.CUT_POWER, (unused, reply) -> cache.cutPower());
      file = cache;
    }
    if (faults.contains(Fault.Kind.SLOW_DISK)) {
      SlowFile slow = new SlowFile(file);
      handlers.put(Order.SLOW_DISK, (on, reply) -> slow.setSlow(Boolean.parseBoolean(on)));
      file = slow;
    }
    return file;
  }

  @Override
  public Link.Dialer dialer(Link.Dialer real) {
    return faults.contains(Fault.Kind.ISOLATE) ? isolation.around(real) : real;
  }

  @Override
  public Link.Listener listener(Link.Listener node) {
    return faults.contains(Fault.Kind.ISOLATE) ? isolation.around(node) : node;
  }

  @SuppressWarnings("SystemExitOutsideMain") // The main thread is waiting for the node.
  private void obeyUntilInputCloses() {
    BufferedReader input =
        new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
    try {
      for (String line = input.readLine(); line != null; line = input.readLine()) {
        System.out.println(obey(line));
      }
      System.exit(0);
    } catch (IOException | RuntimeException e) {
      LoggerFactory.getLogger(FaultyNode.class).error("An order of the benchmark failed", e);
      System.exit(1);
    }
  }

  private synchronized String obey(String line) throws IOException {
    String[] words = line.split(" ", 2);
    StringBuilder reply = new StringBuilder(REPLY);
    Objects.requireNonNull(handlers.get(Order.valueOf(words[0]))).obey(words[1], reply);
    return reply.toString();
  }
}
