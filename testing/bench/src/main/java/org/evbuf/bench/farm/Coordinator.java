package org.evbuf.bench.farm;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.evbuf.bench.cluster.ClusterWatch;
import org.evbuf.bench.cluster.FaultInjector;
import org.evbuf.bench.load.ClockGauge;
import org.evbuf.bench.load.RunClock;
import org.evbuf.bench.record.ClusterFigures;
import org.evbuf.bench.record.Measurements;
import org.evbuf.bench.record.ShareRecord;
import org.evbuf.bench.record.UsageLog;
import org.evbuf.bench.share.BenchListener;
import org.evbuf.bench.share.Pass;
import org.evbuf.bench.share.ShareBench;
import org.evbuf.bench.share.SignalRuns;
import org.evbuf.bench.workload.BenchException;
import org.evbuf.bench.workload.Plan;
import org.evbuf.bench.workload.Share;
import org.evbuf.bench.workload.Workload;
import org.evbuf.client.Admin;
import org.evbuf.client.EvbufClient;
import org.jspecify.annotations.Nullable;

/**
 * Takes the agents through one run: checks, forming, load and faults, and the gathering of records.
 */
public final class Coordinator {
  private static final Duration FORMING = Duration.ofMinutes(3);
  private static final int SEEDS_FOR_SHARES = 5;

  private final Farm farm;
  private final BenchListener listener;
  private final List<RemoteNode> nodes;
  private final Roster roster;
  private final Thread thread = Thread.currentThread();
  private final long beganNanos = System.nanoTime();
  private final List<String> faultNotes = new CopyOnWriteArrayList<>();
  private final List<String> deaths = new CopyOnWriteArrayList<>();
  private @Nullable String failure;
  private boolean over;
  private volatile @Nullable Playing playing;

  /** Until the load begins, a share that fails ends the run. */
  private volatile boolean begun;

  /** A cluster waits for all its nodes, so then none can be spared. */
  private volatile boolean forming;

  /**
   * The records, and what only the coordinator can tell.
   *
   * @param lostShares why some shares' records are missing or end early; null if none does
   */
  public record Result(
      Measurements run,
      @Nullable String lostShares,
      List<String> faults,
      List<String> nodeDeaths) {}

  /** Takes each step's result, while the nodes are still up. */
  public interface Judge {
    /** Whether the next step is to be played. */
    boolean passes(int step, Result result) throws IOException;
  }

  /** The formed cluster, and the machines that load it. */
  private record Stage(
      List<Machine> loads,
      List<Integer> speeds,
      List<Integer> living,
      Admin admin,
      ClusterWatch watch,
      FaultInjector faults) {}

  /** Listens for agents. The same thread must {@link #run} it. */
  public Coordinator(Farm farm, BenchListener listener) throws IOException {
    this.farm = farm;
    this.listener = listener;
    nodes = farm.hosts().subList(0, farm.nodes()).stream().map(RemoteNode::new).toList();
    roster = new Roster(farm, new Events());
  }

  /**
   * When it returns or throws, every agent has been stopped.
   *
   * @throws BenchException if the run couldn't be played to its end
   */
  public void run(Judge judge) throws IOException {
    try (roster) {
      try {
        play(judge);
        finish("");
      } catch (IOException | InterruptedException | RuntimeException e) {
        throw new BenchException(
            finish(e instanceof BenchException ? String.valueOf(e.getMessage()) : e.toString()), e);
      }
    }
  }

  /** Stops all agents, and returns the first reason that there was. */
  private String finish(String reason) {
    String first;
    synchronized (this) {
      over = true;
      first = Objects.requireNonNullElse(failure, reason);
      Thread.interrupted();
    }
    roster.stop(reason.isEmpty() ? "" : first);
    return first;
  }

  /** Ends the run from another thread, without waiting for this one. */
  private void abort(String reason) {
    synchronized (this) {
      if (over || failure != null) {
        return;
      }
      failure = reason;
      thread.interrupt();
    }
    roster.stop(reason);
  }

  private void play(Judge judge) throws IOException, InterruptedException {
    List<Machine> loads = gather();
    List<CompletableFuture<Signal.Done>> tests =
        callAll(loads, load -> new Signal.Test(loads.size() == 1), Signal.Done.class);
    List<Plan> plans = farm.steps().stream().map(Plan::new).toList();
    List<Integer> living = check(loads, tests);
    List<Integer> speeds =
        Preflight.speeds(awaitAll(tests).stream().map(Signal.Done::value).toList(), living.size());
    note(
        "Every machine of the load reaches every node. Their shares are %d to %d%% of a usual one."
            .formatted(Collections.min(speeds), Collections.max(speeds)));
    String seed =
        farm.seeds().stream()
            .filter(each -> living.contains(farm.hosts().indexOf(each)))
            .findFirst()
            .orElseThrow();
    try (EvbufClient client = EvbufClient.connect(farm.operator());
        ClusterWatch watch = new ClusterWatch(client.admin());
        FaultInjector faults = new FaultInjector(farm.workload(), nodes, watch, this::onFault)) {
      forming = true;
      Pass.insist(
          "form the cluster", () -> watch.form(seed, living.size(), farm.workload().cluster()));
      if (!watch.awaitReady(FORMING)) {
        throw new BenchException("the cluster isn't ready after " + FORMING.toSeconds() + " s");
      }
      forming = false;
      note("The cluster is formed and warm.");
      faults.beginStanding();
      Stage stage = new Stage(loads, speeds, living, client.admin(), watch, faults);
      for (int step = 0; step < plans.size(); step++) {
        if (!judge.passes(step, playStep(stage, step, plans.get(step)))) {
          return;
        }
      }
    }
  }

  private Result playStep(Stage stage, int step, Plan plan) throws InterruptedException {
    begun = false;
    Pass.openRuns(plan, stage.admin);
    ClockGauge gauge = new ClockGauge(stage.admin, Pass.insist("fetch the map", stage.admin::map));
    connect(stage, step);
    Instant start = Instant.ofEpochSecond(ShareBench.soonestEpochS(farm.warmUp()));
    Playing shares = new Playing(farm, stage.loads, listener);
    playing = shares;
    shares.startAt(start.getEpochSecond());
    note("All readouts are connected. The run starts at " + start + ".");
    RunClock clock = gauge.clockStartingAt(start.toEpochMilli());
    stage.faults.start(clock);
    clock.sleepUntil(-Pass.LEAD_MS * 1000);
    begun = true;
    stage.watch.countFrom(clock);
    List<ShareRecord> records = shares.awaitRecords(clock);
    if (records.isEmpty()) {
      throw new BenchException(String.valueOf(shares.failure()));
    }
    List<Workload.Fault> faults = plan.workload().faults();
    ClusterFigures cluster;
    if (shares.failure() == null
        && records.stream().allMatch(each -> each.ending() == ShareRecord.Ending.BY_ITSELF)) {
      stage.faults.await();
      cluster = stage.watch.settle(clock, faults, stage.faults.hits());
    } else {
      cluster = stage.watch.sumUp(clock, faults, stage.faults.hits(), Duration.ZERO);
    }
    records.set(0, records.get(0).with(cluster));
    List<UsageLog> usage =
        awaitAll(nodes.stream().map(RemoteNode::usage).toList()).stream()
            .flatMap(List::stream)
            .toList();
    note("The run is over.");
    return new Result(
        new Measurements(records, usage, cluster),
        shares.failure(),
        List.copyOf(faultNotes),
        List.copyOf(deaths));
  }

  /** Returns the load's machines. A node starts as soon as its agent has come. */
  private List<Machine> gather() throws IOException, InterruptedException {
    List<Machine> joined = roster.gather();
    List<Machine> loads = joined.stream().filter(machine -> !machine.node).toList();
    List<String> absent =
        IntStream.range(farm.nodes(), farm.hosts().size())
            .filter(number -> loads.stream().noneMatch(load -> load.number == number))
            .mapToObj(farm::nameOf)
            .toList();
    Preflight.checkEnough(absent, farm.hosts().size() - farm.nodes());
    note(joined.size() + " of " + farm.hosts().size() + " machines have joined.");
    absent.forEach(name -> listener.onNote("The run goes on without " + name + "."));
    return loads;
  }

  /** Returns the nodes that take part, once every machine of the load has reached each of them. */
  private List<Integer> check(List<Machine> loads, List<? extends Future<?>> tests)
      throws InterruptedException {
    Map<Integer, String> faulty = new TreeMap<>();
    for (int node = 0; node < nodes.size(); node++) {
      if (!nodes.get(node).awaitListening()) {
        faulty.put(node, farm.nameOf(node) + " didn't join or start");
      }
    }
    Preflight.checkNodes(faulty, nodes.size());
    note("The nodes listen.");
    for (Future<?> test : tests) {
      Machine.await(test);
    }
    List<Integer> listening = without(faulty.keySet());
    List<Signal.Unreached> answers =
        awaitAll(callAll(loads, load -> new Signal.Reach(listening), Signal.Unreached.class));
    Map<Integer, List<String>> unreached = new TreeMap<>();
    for (int load = 0; load < loads.size(); load++) {
      for (int node : answers.get(load).nodes()) {
        unreached.computeIfAbsent(node, unused -> new ArrayList<>()).add(loads.get(load).name);
      }
    }
    unreached.forEach(
        (node, names) ->
            faulty.put(
                node, farm.nameOf(node) + " can't be reached from " + Preflight.some(names, ", ")));
    Preflight.checkNodes(faulty, nodes.size());
    faulty.forEach(
        (node, fault) -> {
          String reason = fault + ", so it counts as dead";
          onFault("Before the start, " + reason + ".");
          nodes.get(node).dismiss(reason);
        });
    return without(faulty.keySet());
  }

  private List<Integer> without(Set<Integer> faulty) {
    return IntStream.range(0, nodes.size()).boxed().filter(node -> !faulty.contains(node)).toList();
  }

  private void connect(Stage stage, int step) throws InterruptedException {
    List<Machine> loads = stage.loads;
    SignalRuns runs = new SignalRuns(Instant.now().getEpochSecond());
    awaitAll(
        callAll(
            loads,
            load -> {
              int share = loads.indexOf(load);
              // Shares begin at different nodes, or thousands of clients would fetch the map from a
              // few.
              List<Integer> seeds = new ArrayList<>(stage.living);
              Collections.rotate(seeds, -share * SEEDS_FOR_SHARES);
              return new Signal.Connect(
                  step,
                  new Share(share, stage.speeds),
                  List.copyOf(seeds.subList(0, Math.min(SEEDS_FOR_SHARES, seeds.size()))),
                  runs);
            },
            Signal.Done.class));
  }

  /** A call that fails ends the run at once, whichever of them is being awaited. */
  private <T extends Signal> List<CompletableFuture<T>> callAll(
      List<Machine> loads, Function<Machine, Signal> signal, Class<T> answer) {
    return loads.stream()
        .map(
            load ->
                load.call(signal.apply(load), answer)
                    .whenComplete(
                        (done, failed) -> {
                          if (failed != null) {
                            abort(
                                String.valueOf(
                                    Objects.requireNonNullElse(failed.getCause(), failed)
                                        .getMessage()));
                          }
                        }))
        .toList();
  }

  private static <T> List<T> awaitAll(List<CompletableFuture<T>> calls)
      throws InterruptedException {
    List<T> answers = new ArrayList<>();
    for (CompletableFuture<T> call : calls) {
      answers.add(Machine.await(call));
    }
    return answers;
  }

  private void note(String sentence) {
    listener.onNote(
        "[" + TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - beganNanos) + " s] " + sentence);
  }

  private void onFault(String sentence) {
    faultNotes.add(sentence);
    listener.onNote(sentence);
  }

  private final class Events implements Roster.Events {
    @Override
    public void onJoin(Machine machine) {
      if (machine.node) {
        nodes.get(machine.number).start(machine);
      }
    }

    @Override
    public void onSignal(Machine machine, Signal signal) {
      Playing shares = playing;
      if (signal instanceof Signal.Progressed told && shares != null) {
        shares.onProgress(machine, told.progress());
      } else if (signal instanceof Signal.Drained && shares != null) {
        shares.onDrained();
      } else if (signal instanceof Signal.Note note) {
        listener.onNote("From " + machine.name + ": " + note.sentence());
      } else if (signal instanceof Signal.Died died) {
        onDeath(machine, died.sentence());
      } else if (signal instanceof Signal.Failed failed && machine.node) {
        onDeath(machine, "The machine of " + machine.name + " is lost: " + failed.reason() + ".");
      } else if (signal instanceof Signal.Failed failed && !begun) {
        abort(machine.name + " failed: " + failed.reason());
      }
    }

    private void onDeath(Machine machine, String sentence) {
      nodes.get(machine.number).onLost();
      deaths.add(sentence);
      listener.onNote(sentence);
      if (forming) {
        abort(machine.name + " was lost while the cluster formed");
      }
    }
  }
}
