package org.evbuf.bench.cluster;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.evbuf.bench.cluster.FaultyNode.Order;
import org.evbuf.bench.load.RunClock;
import org.evbuf.bench.record.Hit;
import org.evbuf.bench.workload.BenchException;
import org.evbuf.bench.workload.KeyedRandom;
import org.evbuf.bench.workload.Plan;
import org.evbuf.bench.workload.Trigger;
import org.evbuf.bench.workload.Workload.Fault;

/** Carries out a workload's faults on time, each on a thread of its own. */
public final class FaultInjector implements AutoCloseable {
  private static final double ROLLBACK_S = 5;

  /** How long a node runs on without power, so that one that answers before its fsync is caught. */
  private static final long UNPOWERED_MS = 50;

  /** How long to wait for an election when the controller has no leader to aim at. */
  private static final long LEADER_WAIT_US = 3_000_000;

  private final ProcessCluster cluster;
  private final ClusterWatch watch;
  private final Plan plan;
  private final Consumer<String> notes;
  private final ExecutorService threads =
      Executors.newCachedThreadPool(new DefaultThreadFactory("bench-fault", true));
  private final List<Future<?>> running = new ArrayList<>();

  /** A node suffers one fault at a time, unless there are too few others. */
  private final Map<NodeProcess, Fault> afflicted = new HashMap<>();

  private final List<String> applied = new CopyOnWriteArrayList<>();
  private final List<Hit> hits = new CopyOnWriteArrayList<>();
  private RunClock clock = RunClock.startingAt(System.currentTimeMillis());

  public FaultInjector(
      Plan plan, ProcessCluster cluster, ClusterWatch watch, Consumer<String> notes) {
    this.cluster = cluster;
    this.watch = watch;
    this.plan = plan;
    this.notes = notes.andThen(applied::add);
  }

  /** Returns at once. */
  public void start(RunClock started) {
    clock = started;
    for (Fault fault : plan.workload().faults()) {
      KeyedRandom random = plan.random().fork("faults").fork(running.size());
      running.add(threads.submit(() -> inject(fault, random)));
    }
  }

  /** Waits until every fault has been applied and, unless it is for good, undone. */
  public void await() throws InterruptedException {
    for (Future<?> fault : running) {
      try {
        fault.get();
      } catch (ExecutionException e) {
        throw new BenchException("a fault couldn't be applied: " + e.getCause(), e);
      }
    }
  }

  /** A sentence for each thing that was done to a node. */
  public List<String> applied() {
    return List.copyOf(applied);
  }

  public List<Hit> hits() {
    return List.copyOf(hits);
  }

  private void inject(Fault fault, KeyedRandom random) {
    try {
      boolean rollback = fault.kind() == Fault.Kind.ROLLBACK;
      clock.sleepUntil(Trigger.micros(rollback ? fault.atS() - ROLLBACK_S : fault.atS()));
      List<NodeProcess> targets = choose(fault, random);
      if (rollback) {
        forEach(targets, node -> node.order(Order.COPY_DISK, node.undoJournal()));
        clock.sleepUntil(Trigger.micros(fault.atS()));
      }
      note(fault, "hits", targets);
      Hit hit = hitOn(fault, targets);
      hits.add(hit);
      begin(fault.kind(), targets, random);
      if (fault.forS() != null) {
        clock.sleepUntil(Trigger.micros(fault.atS() + fault.forS()));
        end(fault, targets);
        hits.set(hits.indexOf(hit), hit.over(clock.nowUs()));
        note(fault, "is over for", targets);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InterruptedException closed) {
      Thread.currentThread().interrupt();
    }
  }

  private Hit hitOn(Fault fault, List<NodeProcess> targets) {
    List<String> addresses = targets.stream().map(NodeProcess::address).toList();
    Set<String> suffering;
    synchronized (afflicted) {
      suffering = afflicted.keySet().stream().map(NodeProcess::address).collect(Collectors.toSet());
    }
    List<Integer> groups = watch.groupsStoppedBy(Set.copyOf(addresses), suffering);
    return new Hit(fault.kind(), clock.nowUs(), addresses, groups, null);
  }

  private List<NodeProcess> choose(Fault fault, KeyedRandom random) throws InterruptedException {
    long giveUpUs = clock.nowUs() + LEADER_WAIT_US;
    while (fault.target() == Fault.Target.CONTROLLER
        && clock.nowUs() < giveUpUs
        && cluster.nodes().stream()
            .noneMatch(node -> node.running() && watch.leadsController(node.address()))) {
      Thread.sleep(UNPOWERED_MS);
    }
    List<NodeProcess> nodes = cluster.nodes();
    long[] merit =
        nodes.stream()
            .mapToLong(
                node ->
                    switch (fault.target()) {
                      case ANY -> 0;
                      case BUSIEST -> watch.recentPutBytes(node.address());
                      case CONTROLLER -> watch.leadsController(node.address()) ? 1 : 0;
                    })
            .toArray();
    synchronized (afflicted) {
      List<NodeProcess> targets =
          IntStream.range(0, nodes.size())
              .boxed()
              .filter(i -> canSuffer(nodes.get(i)))
              .sorted(
                  Comparator.<Integer, Boolean>comparing(i -> afflicted.containsKey(nodes.get(i)))
                      .thenComparingLong(i -> -merit[i])
                      .thenComparingLong(i -> random.bits(i)))
              .limit(fault.count())
              .map(nodes::get)
              .toList();
      targets.forEach(node -> afflicted.put(node, fault));
      return targets;
    }
  }

  private boolean canSuffer(NodeProcess node) {
    Fault present = afflicted.get(node);
    return node.running()
        && (present == null
            || present.kind() == Fault.Kind.ISOLATE
            || present.kind() == Fault.Kind.SLOW_DISK);
  }

  private void begin(Fault.Kind kind, List<NodeProcess> targets, KeyedRandom random)
      throws IOException, InterruptedException {
    switch (kind) {
      case KILL -> kill(targets);
      case PAUSE -> forEach(targets, node -> node.signal("STOP"));
      case ISOLATE -> forEach(targets, node -> node.order(Order.ISOLATE, true));
      case SLOW_DISK -> forEach(targets, node -> node.order(Order.SLOW_DISK, true));
      case POWER_LOSS -> {
        forEach(targets, node -> node.order(Order.CUT_POWER, ""));
        Thread.sleep(UNPOWERED_MS);
        kill(targets);
      }
      case WIPE -> {
        kill(targets);
        forEach(targets, node -> Files.delete(node.dataFile()));
      }
      case ROLLBACK -> {
        kill(targets);
        forEach(targets, node -> UndoFile.restore(node.undoJournal(), node.dataFile()));
      }
      case CORRUPT -> forEach(targets, node -> corrupt(node, random));
    }
  }

  private static void kill(List<NodeProcess> targets) {
    targets.forEach(NodeProcess::kill);
    targets.forEach(NodeProcess::awaitExit);
  }

  private static void corrupt(NodeProcess node, KeyedRandom random)
      throws IOException, InterruptedException {
    String positions = node.order(Order.PICK_SYNCED, random.seed());
    kill(List.of(node));
    try (RandomAccessFile data = new RandomAccessFile(node.dataFile().toFile(), "rwd")) {
      for (String position : NodeProcess.words(positions)) {
        data.seek(Long.parseLong(position));
        int flipped = ~data.read();
        data.seek(Long.parseLong(position));
        data.write(flipped);
      }
    }
  }

  private void end(Fault fault, List<NodeProcess> targets)
      throws IOException, InterruptedException {
    // A node that a later fault has paused or killed can't take orders.
    List<NodeProcess> listening;
    synchronized (afflicted) {
      listening = targets.stream().filter(this::canSuffer).toList();
    }
    switch (fault.kind()) {
      case PAUSE -> forEach(targets, node -> node.signal("CONT"));
      case ISOLATE -> forEach(listening, node -> node.order(Order.ISOLATE, false));
      case SLOW_DISK -> forEach(listening, node -> node.order(Order.SLOW_DISK, false));
      default -> {
        forEach(targets, NodeProcess::start);
        forEach(targets, NodeProcess::awaitReady);
      }
    }
    synchronized (afflicted) {
      targets.forEach(node -> afflicted.remove(node, fault));
    }
  }

  private void note(Fault fault, String verb, List<NodeProcess> targets) {
    String names =
        targets.isEmpty()
            ? "no node, as none is up"
            : targets.stream().map(NodeProcess::toString).collect(Collectors.joining(", "));
    notes.accept(
        String.format(
            Locale.ROOT,
            "At %.1f s %s %s %s.",
            clock.nowUs() / 1e6,
            fault.kind().name().toLowerCase(Locale.ROOT),
            verb,
            names));
  }

  private interface Step {
    void apply(NodeProcess node) throws IOException, InterruptedException;
  }

  private static void forEach(List<NodeProcess> nodes, Step step)
      throws IOException, InterruptedException {
    for (NodeProcess node : nodes) {
      step.apply(node);
    }
  }

  @Override
  public void close() {
    threads.shutdownNow();
  }
}
