package org.evbuf.bench.cluster;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.evbuf.bench.load.RunClock;
import org.evbuf.bench.record.Hit;
import org.evbuf.bench.workload.BenchException;
import org.evbuf.bench.workload.KeyedRandom;
import org.evbuf.bench.workload.Trigger;
import org.evbuf.bench.workload.Workload;
import org.evbuf.bench.workload.Workload.Fault;

/** Aims a workload's faults and has them carried out on time, on all their targets at once. */
public final class FaultInjector implements AutoCloseable {
  /** How long to wait for an election when the controller has no leader to aim at. */
  private static final long LEADER_WAIT_US = 3_000_000;

  private static final long LEADER_POLL_MS = 50;

  /** A node with one of these still runs, so it can suffer another fault. */
  private static final Set<Fault.Kind> GREY =
      EnumSet.of(Fault.Kind.ISOLATE, Fault.Kind.SLOW_DISK, Fault.Kind.SLOW_CPU, Fault.Kind.STEAL);

  private final Workload workload;
  private final List<? extends Victim> nodes;
  private final ClusterWatch watch;
  private final Consumer<String> notes;
  private final ExecutorService threads =
      Executors.newCachedThreadPool(new DefaultThreadFactory("bench-fault", true));
  private final List<Future<?>> running = new ArrayList<>();

  /** A node suffers one fault at a time, unless there are too few others. */
  private final Map<Victim, Fault> afflicted = new HashMap<>();

  private final List<String> applied = new CopyOnWriteArrayList<>();
  private final Map<Integer, Hit> hits = new ConcurrentHashMap<>();
  private volatile CountDownLatch cut = new CountDownLatch(1);
  private RunClock clock = RunClock.startingAt(System.currentTimeMillis());

  public FaultInjector(
      Workload workload, List<? extends Victim> nodes, ClusterWatch watch, Consumer<String> notes) {
    this.workload = workload;
    this.nodes = nodes;
    this.watch = watch;
    this.notes = notes.andThen(applied::add);
  }

  /** Begins the faults that last from before the warm-up to the end. */
  public void beginStanding() throws InterruptedException {
    for (int number = 0; number < workload.faults().size(); number++) {
      Fault fault = workload.faults().get(number);
      if (fault.standing()) {
        List<Victim> targets = choose(number);
        apply(number, Victim.Step.BEGIN, targets);
        hits.put(number, new Hit(fault.kind(), 0, addresses(targets), List.of(), null));
        notes.accept("For the whole run " + describe(fault, "hits", targets));
      }
    }
  }

  /** Returns at once. It may be started again once it is done, and the dead then stay dead. */
  public void start(RunClock started) {
    clock = started;
    cut = new CountDownLatch(1);
    hits.keySet().removeIf(number -> !workload.faults().get(number).standing());
    IntStream.range(0, workload.faults().size())
        .filter(number -> !workload.faults().get(number).standing())
        .forEach(number -> running.add(threads.submit(() -> inject(number))));
  }

  /** Begins no more faults, and ends those that aren't for good. */
  public void cutShort() {
    cut.countDown();
  }

  /** Returns false, and sooner, if the faults are cut short. */
  private boolean sleepUntil(double timeS) throws InterruptedException {
    return !cut.await(Trigger.micros(timeS) - clock.nowUs(), TimeUnit.MICROSECONDS);
  }

  /** Waits until every fault has been applied and, unless it is for good, undone. */
  public void await() throws InterruptedException {
    for (Future<?> fault : running) {
      result(fault);
    }
  }

  /** A sentence for each thing that was done to a node. */
  public List<String> applied() {
    return List.copyOf(applied);
  }

  /** A fault that couldn't be carried out is left out. */
  public List<Hit> hits() {
    return List.copyOf(hits.values());
  }

  private void inject(int number) {
    Fault fault = workload.faults().get(number);
    try {
      if (!sleepUntil(Targets.chosenS(fault))) {
        return;
      }
      List<Victim> targets = choose(number);
      if (fault.kind() == Fault.Kind.ROLLBACK) {
        apply(number, Victim.Step.COPY_DISK, targets);
        clock.sleepUntil(Trigger.micros(fault.atS()));
      }
      note(fault, "hits", targets);
      List<Integer> groups = groupsStoppedBy(targets);
      Hit hit =
          new Hit(
              fault.kind(),
              apply(number, Victim.Step.BEGIN, targets),
              addresses(targets),
              groups,
              null);
      if (fault.forS() != null) {
        sleepUntil(fault.atS() + fault.forS());
        end(number, targets);
        hit = hit.over(clock.nowUs());
        note(fault, "is over for", targets);
      }
      hits.put(number, hit);
    } catch (BenchException e) {
      notes.accept("The fault at " + fault.atS() + " s failed: " + e.getMessage());
    } catch (InterruptedException closed) {
      Thread.currentThread().interrupt();
    }
  }

  private List<Integer> groupsStoppedBy(List<Victim> targets) {
    List<Victim> lost;
    synchronized (afflicted) {
      lost = afflicted.keySet().stream().filter(node -> !canSuffer(node)).toList();
    }
    return watch.groupsStoppedBy(Set.copyOf(addresses(targets)), Set.copyOf(addresses(lost)));
  }

  private List<Victim> choose(int number) throws InterruptedException {
    Fault fault = workload.faults().get(number);
    long giveUpUs = clock.nowUs() + LEADER_WAIT_US;
    while (fault.target() == Fault.Target.CONTROLLER
        && clock.nowUs() < giveUpUs
        && !runs(watch.controllerLeader())) {
      Thread.sleep(LEADER_POLL_MS);
    }
    String leader = watch.controllerLeader();
    long[] merit =
        nodes.stream()
            .mapToLong(
                node ->
                    switch (fault.target()) {
                      case ANY -> 0;
                      case BUSIEST -> watch.recentPutBytes(node.address());
                      case CONTROLLER -> node.address().equals(leader) ? 1 : 0;
                    })
            .toArray();
    KeyedRandom random = Targets.random(workload, number);
    synchronized (afflicted) {
      Map<Integer, List<Integer>> units =
          IntStream.range(0, nodes.size())
              .boxed()
              .filter(i -> canSuffer(nodes.get(i)) && Targets.mayHit(workload, number, i))
              .collect(Collectors.groupingBy(i -> Targets.unitOf(workload, fault, i)));
      List<Victim> targets =
          units.entrySet().stream()
              .sorted(
                  Comparator.<Map.Entry<Integer, List<Integer>>, Boolean>comparing(
                          unit ->
                              unit.getValue().stream()
                                  .map(nodes::get)
                                  .anyMatch(afflicted::containsKey))
                      .thenComparingLong(
                          unit -> -unit.getValue().stream().mapToLong(i -> merit[i]).sum())
                      .thenComparingLong(unit -> random.bits(unit.getKey())))
              .limit(fault.count())
              .flatMap(unit -> unit.getValue().stream())
              .<Victim>map(nodes::get)
              .toList();
      targets.forEach(node -> afflicted.put(node, fault));
      return targets;
    }
  }

  private boolean runs(String address) {
    return nodes.stream().anyMatch(node -> node.running() && node.address().equals(address));
  }

  private boolean canSuffer(Victim node) {
    Fault present = afflicted.get(node);
    return node.running() && (present == null || GREY.contains(present.kind()));
  }

  private void end(int number, List<Victim> targets) throws InterruptedException {
    Fault fault = workload.faults().get(number);
    boolean byOrder = fault.kind() == Fault.Kind.ISOLATE || fault.kind() == Fault.Kind.SLOW_DISK;
    List<Victim> reached;
    synchronized (afflicted) {
      // A node that a later fault has paused or killed can't take orders.
      reached = targets.stream().filter(node -> !byOrder || canSuffer(node)).toList();
    }
    apply(number, Victim.Step.END, reached);
    synchronized (afflicted) {
      targets.forEach(node -> afflicted.remove(node, fault));
    }
  }

  /** Returns, once it is done everywhere, when it first struck. */
  private long apply(int number, Victim.Step step, List<Victim> targets)
      throws InterruptedException {
    List<Future<Long>> calls =
        targets.stream()
            .map(
                node ->
                    threads.submit(
                        () -> watch.timeUs(node.address(), node.apply(number, step), clock)))
            .toList();
    long firstUs = Long.MAX_VALUE;
    for (Future<Long> call : calls) {
      firstUs = Math.min(firstUs, result(call));
    }
    return Math.min(firstUs, clock.nowUs());
  }

  private static <T> T result(Future<T> call) throws InterruptedException {
    try {
      return call.get();
    } catch (ExecutionException e) {
      throw new BenchException(String.valueOf(e.getCause()), e);
    }
  }

  private void note(Fault fault, String verb, List<Victim> targets) {
    notes.accept(
        String.format(
            Locale.ROOT, "At %.1f s %s", clock.nowUs() / 1e6, describe(fault, verb, targets)));
  }

  private String describe(Fault fault, String verb, List<Victim> targets) {
    String names =
        targets.isEmpty()
            ? "no node, as none is up"
            : targets.stream()
                .map(node -> "node " + nodes.indexOf(node) + " (" + node.address() + ")")
                .collect(Collectors.joining(", "));
    return fault.kind().name().toLowerCase(Locale.ROOT) + " " + verb + " " + names + ".";
  }

  private static List<String> addresses(List<Victim> targets) {
    return targets.stream().map(Victim::address).toList();
  }

  @Override
  public void close() {
    threads.shutdownNow();
  }
}
