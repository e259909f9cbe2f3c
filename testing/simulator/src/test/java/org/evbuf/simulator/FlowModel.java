package org.evbuf.simulator;

import static org.evbuf.simulator.Models.RUN;
import static org.evbuf.simulator.Models.SHRINK;
import static org.evbuf.simulator.Models.percentile;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.evbuf.client.EvbufClient;
import org.evbuf.client.PutResult;
import org.evbuf.client.Scan;
import org.evbuf.client.Verdict;
import org.evbuf.client.WorkOptions;
import org.evbuf.protocol.Call;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.RunSettings;
import org.evbuf.server.peer.Packet;
import org.evbuf.server.peer.PeerMessage;
import org.evbuf.server.raft.RaftMessage;
import org.evbuf.simulator.cluster.SimNode;
import org.evbuf.simulator.world.CpuCost;
import org.evbuf.simulator.world.Host;
import org.evbuf.simulator.world.Program;
import org.evbuf.simulator.world.Timeline;
import org.evbuf.simulator.world.Violation;

/**
 * Real nodes and clients in the simulator, charged for CPU, through two bursts and one kind of
 * trouble. It shows what a rule of flow control is worth: see journal/measurements/flow-rules.md.
 * Ranges and byte limits are a sixteenth of their real size. To print a table: {@code FlowModel
 * SEED [CASE...]}.
 */
final class FlowModel {

  private static final long GREEDY_RUN = 2;

  private static final int RANGE_BYTES = 128 * 80_000 / SHRINK;

  private static final int STEP_MS = 1;
  private static final int SAMPLE_MS = 200;
  private static final int AWAITED_PUTS = 100;
  private static final int BURST_MS = 2_000;
  private static final int LULL_MS = 3_000;

  /** How much dearer work is on each node, in turn. */
  private static final double[] UNEVEN = {1, 1.2, 0.9, 1, 2, 1.1, 1.4, 0.9};

  enum Case {
    /** Three quick nodes, where what counts is the wait and the number of rounds. */
    QUICK,
    /**
     * The same with quick disks and more events, and one late worker whose filter takes no time.
     */
    FAST,
    BURSTS,
    /** The workers start with the first burst, on a backlog. */
    LATE_FARM,
    /** They start after the second, so late copies are due throughout. */
    NO_FARM,
    /** And a disk is emptied in the first. */
    REPAIR,
    FREEZE,
    /** A node is killed in the first burst, and is back for the second. */
    KILL,
    /** Now and then each machine stops for up to 0.4 s. */
    STARVED,
    SLOW_DISK,
    /** One client dumps a run in the first burst, and another scans it again and again. */
    GREEDY,
    /** Many nodes on {@link SharedHosts}, through longer bursts. It takes 2 minutes, and 5 GB. */
    STOLEN,
    /** Of twelve equal nodes, three in turn lose most of their processor for seconds. */
    THIEVES,
    /**
     * Of fifteen machines with slow commits, three have 0.6 of the others' speed, and one a third.
     */
    SLOW_MACHINES
  }

  /** A lull comes first, and after each burst. */
  private record Traffic(
      int groupsPerNode, int readouts, int rangeWidth, int bursts, int burstMs, int lullMs) {
    static final Traffic BRIEF = new Traffic(4, 20, 128, 2, BURST_MS, LULL_MS);

    /** Few events make a range, so that it comes at once, and is quick to simulate. */
    static final Traffic LASTING = new Traffic(8, 50, 4, 4, 5_000, 10_000);
  }

  /** Each worker has 32 slots, and its filter takes {@code filterMs} in the mean. */
  private record Setup(
      int nodes, int calmEventsPerNodeS, CpuCost cost, int farmStartMs, int workers, int filterMs) {
    static Setup of(Case trouble) {
      CpuCost quick = new CpuCost(5, 0.01);
      return switch (trouble) {
        case QUICK -> new Setup(3, 250, quick, 0, 12, 200);
        case FAST -> new Setup(3, 600, quick, LULL_MS, 1, 0);
        case STOLEN -> new Setup(30, 6, new CpuCost(50, 0.07), 0, 30, 500);
        case THIEVES -> new Setup(12, 6, new CpuCost(50, 0.07), 0, 12, 500);
        case SLOW_MACHINES -> new Setup(15, 7, new CpuCost(50, 0.07), 0, 15, 500);
        case LATE_FARM -> onSmallMachines(LULL_MS);
        case NO_FARM, REPAIR -> onSmallMachines(2 * (LULL_MS + BURST_MS));
        default -> onSmallMachines(0);
      };
    }

    /** A burst saturates the slower ones. The farm has a quarter more slots than it needs then. */
    static Setup onSmallMachines(int farmStartMs) {
      return new Setup(8, 100, new CpuCost(50, 0.11), farmStartMs, 32, 500);
    }
  }

  /**
   * @param claimWaitP99Ms from an event's last fragment until a worker had it
   * @param orderP99Ms how much younger than the oldest ready event a claimed one was
   * @param cpuUsPerEvent of all nodes together
   * @param elections terms that were begun, by failovers and handovers alike
   * @param lostLeases events that workers were given twice
   * @param degradedMs for how long some group was short of a copy
   * @param awaitedPutUs what a put takes afterwards, for a caller that awaits each
   */
  record Result(
      long putP50Ms,
      long putP99Ms,
      long putP999Ms,
      long longestPutMs,
      long unsavedPuts,
      long claimWaitP50Ms,
      long claimWaitP99Ms,
      long orderP99Ms,
      long unclaimedEvents,
      long cpuUsPerEvent,
      long callsPer100Events,
      long packetsPer100Events,
      long elections,
      long lostLeases,
      long degradedMs,
      long awaitedPutUs) {}

  private record Term(int group, long term) {}

  private final Case trouble;
  private final Setup setup;
  private final Traffic traffic;
  private final byte[] fragment;
  private final Simulation simulation;
  private final Timeline timeline;
  private final RandomGenerator random;
  private final List<SimNode> nodes;
  private final List<EvbufClient> readouts = new ArrayList<>();
  private final Set<Program> nodePrograms = new LinkedHashSet<>();
  private final Map<Long, Integer> savedFragments = new HashMap<>();

  /** When each unclaimed event was whole, the oldest first. */
  private final Map<Long, Long> readyMs = new LinkedHashMap<>();

  private final Set<Long> claimed = new HashSet<>();
  private final Set<Term> elections = new HashSet<>();
  private final List<Long> putsMs = new ArrayList<>();
  private final List<Long> claimWaitsMs = new ArrayList<>();
  private final List<Long> orderErrorsMs = new ArrayList<>();
  private long events;
  private long savedPuts;
  private long calls;
  private long packets;
  private long lostLeases;
  private long degradedMs;

  private FlowModel(long seed, Case trouble) {
    this.trouble = trouble;
    setup = Setup.of(trouble);
    traffic =
        switch (trouble) {
          case STOLEN -> Traffic.LASTING;
          case THIEVES -> new Traffic(8, 50, 4, 2, 5_000, 5_000);
          case SLOW_MACHINES -> new Traffic(8, 25, 4, 2, 5_000, 3_000);
          default -> Traffic.BRIEF;
        };
    fragment = new byte[RANGE_BYTES / traffic.rangeWidth / traffic.readouts];
    RunSettings run = RunSettings.of(traffic.readouts).withRangeWidth(traffic.rangeWidth);
    simulation = Models.start(seed, setup.nodes, traffic.groupsPerNode, run);
    timeline = simulation.timeline();
    random = simulation.random().fork().generator();
    nodes = new ArrayList<>(simulation.cluster().nodes());
    Collections.rotate(nodes, (int) seed);
    for (int i = 0; i < nodes.size(); i++) {
      nodes.get(i).setCost(setup.cost.times(UNEVEN[i % UNEVEN.length]));
      if (trouble == Case.THIEVES) {
        SimNode node = nodes.get(i);
        node.setCost(setup.cost);
        if (i % 4 == 3) {
          timeline.afterMs(3_000 + 600L * i, () -> rob(node));
        }
      }
      if (trouble == Case.SLOW_MACHINES) {
        SimNode node = nodes.get(i);
        node.setCost(setup.cost.times(i == 0 ? 3 : i % 4 == 2 && i < 12 ? 1 / 0.6 : 1));
        node.disk().setSlowestUs(60_000);
        simulation.network().lag(node.host(), 15);
      }
      nodePrograms.add(nodes.get(i).host().program());
    }
    if (trouble == Case.STOLEN) {
      SharedHosts.start(seed, timeline, nodes, setup.cost);
    }
    for (int i = 0; i < traffic.readouts; i++) {
      readouts.add(simulation.newClient(Role.READOUT).unchecked());
    }
  }

  public static void main(String[] arguments) {
    List<String> chosen = List.of(arguments).subList(1, arguments.length);
    for (Case trouble : Case.values()) {
      if (chosen.isEmpty() || chosen.contains(trouble.name())) {
        System.out.printf("%-10s %s%n", trouble, run(Long.parseLong(arguments[0]), trouble));
      }
    }
  }

  static Result run(long seed, Case trouble) {
    return new FlowModel(seed, trouble).play();
  }

  private Result play() {
    simulation.network().tap(this::onSend);
    sampleCopies();
    timeline.afterMs(setup.farmStartMs, this::startFarm);
    trigger(1, traffic.lullMs);
    timeline.afterMs(random.nextInt(BURST_MS / 2), troubleOfFirstBurst());
    for (int burst = 0; burst < traffic.bursts; burst++) {
      trigger(2, traffic.burstMs);
      trigger(1, traffic.lullMs);
    }
    timeline.runFor(2_000);
    nodes.forEach(node -> nodePrograms.add(node.host().program()));
    return new Result(
        percentile(putsMs, 50),
        percentile(putsMs, 99),
        percentile(putsMs, 99.9),
        Collections.max(putsMs),
        events * traffic.readouts - savedPuts,
        percentile(claimWaitsMs, 50),
        percentile(claimWaitsMs, 99),
        percentile(orderErrorsMs, 99),
        readyMs.size(),
        nodePrograms.stream().mapToLong(Program::spentUs).sum() / events,
        100 * calls / events,
        100 * packets / events,
        elections.size(),
        lostLeases,
        degradedMs,
        awaitedPutUs());
  }

  private void sampleCopies() {
    degradedMs += simulation.cluster().degradedGroups().isEmpty() ? 0 : SAMPLE_MS;
    timeline.afterMs(SAMPLE_MS, this::sampleCopies);
  }

  private long awaitedPutUs() {
    long startUs = timeline.nowUs();
    CompletableFuture<?> last = CompletableFuture.completedFuture(null);
    for (int i = 0; i < AWAITED_PUTS; i++) {
      long event = events + i;
      last = last.thenCompose(done -> readouts.get(0).put(RUN, event, 0, fragment));
    }
    CompletableFuture<Long> endUs = last.thenApply(done -> timeline.nowUs());
    simulation.demand(endUs::isDone, Violation.Rule.INTERNAL, () -> "a put never ended");
    return (endUs.join() - startUs) / AWAITED_PUTS;
  }

  private Runnable troubleOfFirstBurst() {
    SimNode victim = nodes.get(0);
    return switch (trouble) {
      case QUICK, BURSTS, LATE_FARM, NO_FARM, STOLEN, THIEVES, SLOW_MACHINES -> () -> {};
      case FAST -> () -> nodes.forEach(node -> node.disk().setSlowestUs(200));
      case REPAIR ->
          () -> {
            victim.kill();
            victim.disk().wipe();
            victim.start();
          };
      case FREEZE -> () -> stop(victim, LULL_MS);
      case KILL ->
          () -> {
            victim.kill();
            timeline.afterMs(LULL_MS, victim::start);
          };
      case STARVED -> () -> nodes.forEach(this::starve);
      case SLOW_DISK -> () -> victim.disk().setSlowestUs(150_000);
      case GREEDY -> greedyClients();
    };
  }

  private void stop(SimNode node, int forMs) {
    node.host().program().pause();
    timeline.afterMs(forMs, node.host().program()::resume);
  }

  private void starve(SimNode node) {
    timeline.afterMs(
        random.nextInt(500, 4_000),
        () -> {
          stop(node, random.nextInt(100, 400));
          starve(node);
        });
  }

  private void rob(SimNode node) {
    timeline.afterMs(4_500, node.host().processor().starve(0.8));
    timeline.afterMs(10_000, () -> rob(node));
  }

  private Runnable greedyClients() {
    // Its events stay half built, so workers get none of them, and scans always find something.
    simulation.insist(() -> simulation.operator().openRun(GREEDY_RUN, RunSettings.of(2)));
    EvbufClient writer = simulation.newClient(Role.READOUT).unchecked();
    EvbufClient reader = simulation.newClient(Role.WORKER).unchecked();
    return () -> {
      byte[] large = new byte[8 << 10];
      for (int event = 0; event < 2_048; event++) {
        writer.put(GREEDY_RUN, event, 0, large, result -> {});
      }
      scanForEver(reader, reader.scan(GREEDY_RUN, 0, -1));
    };
  }

  private void scanForEver(EvbufClient reader, Scan scan) {
    var unused =
        scan.next()
            .whenComplete(
                (page, failure) ->
                    scanForEver(
                        reader,
                        page == null || page.isEmpty() ? reader.scan(GREEDY_RUN, 0, -1) : scan));
  }

  private void startFarm() {
    for (int i = 0; i < setup.workers; i++) {
      simulation
          .newClient(Role.WORKER)
          .unchecked()
          .workAsync(
              WorkOptions.of(Queue.READY, 32).withLease(Duration.ofSeconds(5)),
              claim -> filter(claim.event()));
    }
  }

  private CompletableFuture<Verdict> filter(long event) {
    long nowMs = timeline.nowMs();
    if (claimed.add(event)) {
      long oldestMs = readyMs.values().stream().findFirst().orElse(nowMs);
      long sinceMs = readyMs.getOrDefault(event, nowMs);
      readyMs.remove(event);
      claimWaitsMs.add(nowMs - sinceMs);
      orderErrorsMs.add(sinceMs - oldestMs);
    } else {
      lostLeases++;
    }
    CompletableFuture<Verdict> verdict = new CompletableFuture<>();
    int meanMs = setup.filterMs;
    timeline.afterMs(
        meanMs == 0 ? 0 : random.nextInt(meanMs / 2, 3 * meanMs / 2),
        () -> verdict.complete(Verdict.DELETE));
    return verdict;
  }

  private void trigger(int timesCalm, int durationMs) {
    long first = events;
    long eventsPerS = (long) timesCalm * setup.calmEventsPerNodeS * nodes.size();
    for (int passedMs = STEP_MS; passedMs <= durationMs; passedMs += STEP_MS) {
      while (events < first + eventsPerS * passedMs / 1000) {
        long event = events++;
        long madeMs = timeline.nowMs();
        for (int i = 0; i < traffic.readouts; i++) {
          readouts.get(i).put(RUN, event, i, fragment, result -> onResult(event, madeMs, result));
        }
      }
      timeline.runFor(STEP_MS);
    }
  }

  private void onResult(long event, long madeMs, PutResult result) {
    putsMs.add(timeline.nowMs() - madeMs);
    if (result.saved()) {
      savedPuts++;
      if (savedFragments.merge(event, 1, Integer::sum) == traffic.readouts
          && !claimed.contains(event)) {
        readyMs.put(event, timeline.nowMs());
      }
    }
  }

  private void onSend(Host from, Host to, Object message) {
    calls += message instanceof Call ? 1 : 0;
    if (message instanceof Packet packet) {
      packets++;
      for (PeerMessage each : packet.messages()) {
        if (each instanceof PeerMessage.Raft raft
            && raft.message() instanceof RaftMessage.VoteRequest request
            && !request.pre()) {
          elections.add(new Term(raft.group(), raft.term()));
        }
      }
    }
  }
}
