package org.evbuf.bench.farm;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.evbuf.bench.cluster.ClusterWatch;
import org.evbuf.bench.cluster.FaultInjector;
import org.evbuf.bench.load.ClockGauge;
import org.evbuf.bench.load.RunClock;
import org.evbuf.bench.pipeline.PipelineLimit;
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
  private static final Duration CONNECTING = Duration.ofSeconds(90);
  private static final Duration EMPTYING = Duration.ofSeconds(20);
  private static final int SEEDS_FOR_SHARES = 5;

  private final Farm farm;
  private final BenchListener listener;
  private final List<RemoteNode> nodes;
  private final Loads loads;
  private final Map<Machine, CompletableFuture<Signal.Done>> tests = new ConcurrentHashMap<>();
  private final SignalRuns signals = new SignalRuns(Instant.now().getEpochSecond());
  private final Roster roster;
  private final Thread thread = Thread.currentThread();
  private final long beganNanos = System.nanoTime();
  private final List<String> faultNotes = new CopyOnWriteArrayList<>();
  private final List<String> deaths = new CopyOnWriteArrayList<>();
  private @Nullable String failure;
  private boolean over;
  private volatile @Nullable Playing playing;

  /** While the load goes, too few of its machines end the step, and not yet the run. */
  private volatile boolean begun;

  /** Until then, more machines may come. */
  private volatile boolean gathered;

  /** A cluster waits for all its nodes, so then none can be spared. */
  private volatile boolean forming;

  /**
   * The records, and what only the coordinator can tell.
   *
   * @param lostShares why some shares' records are missing or end early; null if none does
   * @param playedS how long the readouts put
   */
  public record Result(
      Measurements run,
      double playedS,
      @Nullable String lostShares,
      List<String> faults,
      List<String> nodeDeaths) {}

  /** Takes the results one at a time, while the nodes are still up. */
  public interface Judge {
    void onPipeline(PipelineLimit limit) throws IOException;

    /** Returns whether more steps may be played. */
    boolean onStep(int step, Result result) throws IOException;
  }

  /** The formed cluster. */
  private record Stage(Admin admin, ClusterWatch watch, FaultInjector faults) {}

  /** Listens for agents. The same thread must {@link #run} it. */
  public Coordinator(Farm farm, BenchListener listener) throws IOException {
    this.farm = farm;
    this.listener = listener;
    nodes = farm.hosts().subList(0, farm.nodes()).stream().map(RemoteNode::new).toList();
    loads = new Loads(farm.hosts().size() - farm.nodes(), this::note);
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
    gather();
    check();
    try (EvbufClient client = EvbufClient.connect(farm.operator());
        ClusterWatch watch = new ClusterWatch(client.admin());
        FaultInjector faults = new FaultInjector(farm.workload(), nodes, watch, this::onFault)) {
      // Before the forming, so that its overload leaves no trace in the cluster.
      if (!farm.pipeline().isZero()) {
        List<Machine> machines = loads.machines();
        judge.onPipeline(
            new PipelineRun(farm, livingMachines(), machines, this::note)
                .run(loads.speedsOf(machines, nodes.size()), () -> awaitWarm(client.admin())));
      }
      form(watch);
      faults.beginStanding();
      playSteps(new Stage(client.admin(), watch, faults), judge);
    }
  }

  private List<Machine> livingMachines() {
    return nodes.stream().flatMap(node -> node.machine().stream()).toList();
  }

  private List<Integer> living() {
    return livingMachines().stream().map(machine -> machine.number).toList();
  }

  /** A node's warm-up takes all of its machine. */
  private void awaitWarm(Admin admin) {
    Instant giveUp = Instant.now().plus(FORMING);
    for (Machine node : livingMachines()) {
      RemoteNode remote = nodes.get(node.number);
      while (remote.running()
          && Instant.now().isBefore(giveUp)
          && !thread.isInterrupted()
          && admin
              .describe(remote.address())
              .handle((report, silent) -> report == null || report.gauges().warming())
              .join()) {
        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(250));
      }
    }
    note("The nodes are warm.");
  }

  private void form(ClusterWatch watch) throws InterruptedException {
    forming = true;
    List<Integer> living = living();
    String seed =
        farm.seeds().stream()
            .filter(each -> living.contains(farm.hosts().indexOf(each)))
            .findFirst()
            .orElseThrow(() -> new BenchException("every seed is dead"));
    Pass.insist(
        "form the cluster", () -> watch.form(seed, living.size(), farm.workload().cluster()));
    if (!watch.awaitReady(FORMING)) {
      throw new BenchException("the cluster isn't ready after " + FORMING.toSeconds() + " s");
    }
    forming = false;
    note("The cluster is formed and warm.");
  }

  /** A step is judged while the next one is prepared. */
  private void playSteps(Stage stage, Judge judge) throws InterruptedException {
    int last = farm.steps().size() - 1;
    List<Machine> machines = connect(stage, 0);
    for (int step = 0; ; ) {
      Playing shares = new Playing(farm, step, machines, listener);
      Result result = playStep(stage, step, shares);
      loads.onPlayed(machines, result.run().shares());
      int played = step;
      FutureTask<Boolean> judged = new FutureTask<>(() -> judge.onStep(played, result));
      new DefaultThreadFactory("farm-judge", true).newThread(judged).start();
      step = !shares.givenUp() ? step + 1 : farm.lastInAnyCase() ? last : last + 1;
      boolean goesOn = step <= last && loads.enough();
      try {
        if (goesOn) {
          if (shares.wasCut()) {
            empty(stage, farm.steps().get(played));
          }
          machines = connect(stage, step);
        }
      } finally {
        goesOn &= Machine.await(judged);
      }
      if (!goesOn) {
        return;
      }
    }
  }

  /** What this leaves, the next step's workers delete unseen. */
  private void empty(Stage stage, Workload cut) throws InterruptedException {
    Instant giveUp = Instant.now().plus(EMPTYING);
    for (Workload.Run run : cut.runs()) {
      for (boolean done = false; !done && Instant.now().isBefore(giveUp); ) {
        done =
            Machine.await(
                stage
                    .admin
                    .closeRun(run.run())
                    .thenCompose(closed -> stage.admin.discardRun(run.run()))
                    .handle((ledger, failed) -> failed == null));
      }
    }
    boolean whole = stage.watch.awaitReady(EMPTYING);
    note("The step's backlog is discarded" + (whole ? "." : ", but some group lacks a copy."));
  }

  private Result playStep(Stage stage, int step, Playing shares) throws InterruptedException {
    ClockGauge gauge = new ClockGauge(stage.admin, Pass.insist("fetch the map", stage.admin::map));
    RunClock gauged = gauge.clockStartingAt(System.currentTimeMillis());
    Instant start = Instant.ofEpochSecond(ShareBench.soonestEpochS(isCold(step)));
    playing = shares;
    shares.startAt(start.getEpochSecond());
    note(
        "The run starts at %s, with %.0f events/s."
            .formatted(start, new Plan(farm.steps().get(step)).eventsPerS()));
    RunClock clock = gauged.movedTo(start.toEpochMilli());
    stage.faults.start(clock);
    clock.sleepUntil(-Pass.LEAD_MS * 1000);
    begun = true;
    stage.watch.countFrom(clock);
    List<ShareRecord> records = shares.awaitRecords(clock);
    if (records.isEmpty()) {
      throw new BenchException(String.valueOf(shares.failure()));
    }
    note("The shares' records are in.");
    boolean drained = shares.failure() == null && !shares.wasCut();
    if (!drained) {
      stage.faults.cutShort();
    }
    stage.faults.await();
    List<Workload.Fault> faults = farm.workload().faults();
    ClusterFigures cluster =
        drained
            ? stage.watch.settle(clock, faults, stage.faults.hits())
            : stage.watch.sumUp(clock, faults, stage.faults.hits(), Duration.ZERO);
    records.set(0, records.get(0).with(cluster));
    List<UsageLog> usage =
        awaitAll(nodes.stream().map(RemoteNode::usage).toList()).stream()
            .flatMap(List::stream)
            .toList();
    note("The run is over.");
    return new Result(
        new Measurements(records, usage, cluster),
        shares.playedS(),
        shares.failure(),
        List.copyOf(faultNotes),
        List.copyOf(deaths));
  }

  private boolean isCold(int step) {
    return step == 0 && farm.warmUp();
  }

  /** A node starts, and a machine of the load is tested, as soon as its agent has come. */
  private void gather() throws IOException, InterruptedException {
    List<Machine> joined = roster.gather();
    gathered = true;
    List<String> absent =
        IntStream.range(farm.nodes(), farm.hosts().size())
            .filter(
                number -> loads.machines().stream().noneMatch(machine -> machine.number == number))
            .mapToObj(farm::nameOf)
            .toList();
    Preflight.checkEnough(absent, farm.hosts().size() - farm.nodes());
    note(joined.size() + " of " + farm.hosts().size() + " machines have joined.");
    absent.forEach(name -> listener.onNote("The run goes on without " + name + "."));
  }

  /** Leaves the nodes that every machine of the load has reached. */
  private void check() throws InterruptedException {
    Map<Integer, String> faulty = new TreeMap<>();
    for (int node = 0; node < nodes.size(); node++) {
      if (!nodes.get(node).awaitListening()) {
        faulty.put(node, farm.nameOf(node) + " didn't join or start");
      }
    }
    Preflight.checkNodes(faulty, nodes.size());
    note("The nodes listen.");
    loads
        .askAll(loads.machines(), load -> Objects.requireNonNull(tests.get(load)))
        .forEach((load, speed) -> loads.onTested(load, speed.value()));
    Signal reach = new Signal.Reach(living());
    Map<Integer, List<String>> unreached = new TreeMap<>();
    loads
        .askAll(loads.machines(), load -> load.call(reach, Signal.Unreached.class))
        .forEach(
            (load, answer) ->
                answer
                    .nodes()
                    .forEach(
                        node ->
                            unreached
                                .computeIfAbsent(node, unused -> new ArrayList<>())
                                .add(load.name)));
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
    note("Every machine of the load reaches every node.");
  }

  /** Deals the shares, again if a machine fails meanwhile, and returns the machines. */
  private List<Machine> connect(Stage stage, int step) throws InterruptedException {
    begun = false;
    Pass.openRuns(new Plan(farm.steps().get(step)), stage.admin);
    while (true) {
      List<Machine> machines = loads.machines();
      List<Integer> speeds = loads.speedsOf(machines, nodes.size());
      List<Integer> living = living();
      loads.askAll(
          machines,
          load -> {
            int share = machines.indexOf(load);
            // Shares begin at different nodes, or thousands of clients would fetch the map from a
            // few.
            List<Integer> seeds = new ArrayList<>(living);
            Collections.rotate(seeds, -share * SEEDS_FOR_SHARES);
            Signal connect =
                new Signal.Connect(
                    step,
                    isCold(step),
                    new Share(share, speeds),
                    List.copyOf(seeds.subList(0, Math.min(SEEDS_FOR_SHARES, seeds.size()))),
                    signals);
            return load.call(connect, Signal.Done.class)
                .orTimeout(CONNECTING.toSeconds(), TimeUnit.SECONDS);
          });
      if (machines.equals(loads.machines())) {
        note(
            "All readouts are connected. The %d shares are %d to %d%% of a usual one."
                .formatted(speeds.size(), Collections.min(speeds), Collections.max(speeds)));
        return machines;
      }
    }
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
      } else {
        boolean alone = farm.hosts().size() == farm.nodes() + 1;
        tests.put(machine, machine.call(new Signal.Test(alone), Signal.Done.class));
        loads.add(machine);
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
      } else if (signal instanceof Signal.Failed failed) {
        String reason = machine.name + " failed: " + failed.reason();
        if (!loads.leaveOut(machine, reason) && gathered && !begun) {
          abort(reason);
        }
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
