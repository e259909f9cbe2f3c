package org.evbuf.simulator;

import static org.evbuf.simulator.Models.percentile;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.evbuf.client.EvbufClient;
import org.evbuf.client.Verdict;
import org.evbuf.client.WorkOptions;
import org.evbuf.protocol.Call;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.evbuf.protocol.Response;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.RunSettings;
import org.evbuf.server.store.StoreSizes;
import org.evbuf.simulator.cluster.Layout;
import org.evbuf.simulator.load.CheckedClient;
import org.evbuf.simulator.world.Host;
import org.evbuf.simulator.world.Network;
import org.evbuf.simulator.world.Timeline;

/**
 * Real nodes and worker loops in the simulator, at the Halden Ring's load for each node. It counts
 * the workers' requests and measures the order of claims. Messages and syncs take time; work does
 * not. To print a table: {@code FarmModel NODES [FARM...]}.
 */
final class FarmModel {
  private static final long RUN = 1;
  private static final int COUNTED_PER_EVENTS = 128;

  /** Each node completes a range this often, as in the Halden Ring. */
  private static final int RANGE_MS = 640;

  private static final int STEP_MS = 6;
  private static final int WARM_UP_MS = 3_000;

  /**
   * @param slowLagMs added to every message of one node in ten
   * @param lateMs how long the farm starts after the readouts, which makes a backlog
   */
  record Farm(
      int eventsPerNodeS,
      double workersPerNode,
      int slots,
      int thinkMs,
      int slowLagMs,
      int lateMs) {}

  static final Map<String, Farm> FARMS =
      new TreeMap<>(
          Map.of(
              "flat",
              new Farm(200, 4, 32, 250, 0, 0),
              "flat-slow",
              new Farm(200, 4, 32, 250, 15, 0),
              "backlog",
              new Farm(200, 4, 32, 250, 0, 20_000),
              "backlog-slow",
              new Farm(200, 4, 32, 250, 40, 20_000),
              "backlog-lazy",
              new Farm(25, 40, 2, 2_000, 0, 20_000),
              "backlog-few",
              new Farm(25, 0.5, 32, 250, 0, 20_000),
              "idle",
              new Farm(25, 40, 2, 100, 0, 0),
              "few",
              new Farm(25, 0.25, 64, 100, 0, 0)));

  /**
   * @param requests of each kind, for each 128 events
   * @param orderP99Ms how much younger than the oldest ready event a claimed one was
   * @param drain events claimed over events put
   */
  record Result(
      Map<String, Double> requests,
      long waitP50Ms,
      long waitP99Ms,
      long orderP99Ms,
      double drain,
      double busiestOverMean) {
    @Override
    public String toString() {
      StringBuilder text =
          new StringBuilder(
              "wait %d / %d ms, order p99 %d ms, drain %.2f, busiest %.2f;"
                  .formatted(waitP50Ms, waitP99Ms, orderP99Ms, drain, busiestOverMean));
      requests.forEach((kind, count) -> text.append(" %s %.1f".formatted(kind, count)));
      return text.toString();
    }
  }

  private final Simulation simulation;
  private final Timeline timeline;
  private final Farm farm;
  private final int nodes;

  /** When each unclaimed event was saved, the oldest first. */
  private final Map<Long, Long> readyMs = new LinkedHashMap<>();

  private final Set<Long> claimedEarly = new HashSet<>();
  private final Map<String, Double> requests = new TreeMap<>();
  private final Map<Host, Integer> claimsByNode = new HashMap<>();
  private final List<Long> waitsMs = new ArrayList<>();
  private final List<Long> orderErrorsMs = new ArrayList<>();
  private boolean measuring;
  private long nextEvent;
  private double eventsDue;

  private FarmModel(long seed, int nodes, Farm farm) {
    this.nodes = nodes;
    this.farm = farm;
    Layout large = Layout.large(nodes, ClusterMap.Shape.DEFAULT_GROUPS_PER_NODE);
    StoreSizes sizes = new StoreSizes(1 << 20, 3, 64 << 10, 256, 16 << 20, 16 << 10);
    simulation =
        new Simulation(seed, new Layout(large.shape(), 1, 40, sizes, large.indexBytes()), null);
    timeline = simulation.timeline();
  }

  public static void main(String[] arguments) {
    List<String> chosen = List.of(arguments).subList(1, arguments.length);
    FARMS.forEach(
        (name, farm) -> {
          if (chosen.isEmpty() || chosen.contains(name)) {
            System.out.printf("%-13s %s%n", name, run(1, Integer.parseInt(arguments[0]), farm));
          }
        });
  }

  static Result run(long seed, int nodes, Farm farm) {
    return new FarmModel(seed, nodes, farm).play();
  }

  private Result play() {
    simulation.form();
    simulation.insist(
        () ->
            simulation
                .operator()
                .openRun(
                    RUN, RunSettings.of(1).withRangeWidth(farm.eventsPerNodeS * RANGE_MS / 1000)));
    EvbufClient readout = simulation.newClient(Role.READOUT).unchecked();
    simulation.network().tap(this::onSend);
    simulation.network().setWeather(new Network.Weather(0.3, 15, 0));
    putFor(readout, farm.lateMs);
    for (int i = 0; i < nodes; i += 10) {
      simulation.network().lag(simulation.cluster().nodes().get(i).host(), farm.slowLagMs);
    }
    for (int i = 0; i < farm.workersPerNode * nodes; i++) {
      startWorker(simulation.newClient(Role.WORKER));
    }
    putFor(readout, farm.lateMs == 0 ? WARM_UP_MS : 0);
    measuring = true;
    long firstEvent = nextEvent;
    putFor(readout, 12_000);
    double claimed = waitsMs.size();
    requests.replaceAll((kind, count) -> count * COUNTED_PER_EVENTS / claimed);
    return new Result(
        requests,
        percentile(waitsMs, 50),
        percentile(waitsMs, 99),
        percentile(orderErrorsMs, 99),
        claimed / (nextEvent - firstEvent),
        Collections.max(claimsByNode.values()) * nodes / claimed);
  }

  private void putFor(EvbufClient readout, int durationMs) {
    for (int passedMs = 0; passedMs < durationMs; passedMs += STEP_MS) {
      for (eventsDue += nodes * farm.eventsPerNodeS * STEP_MS / 1000.0;
          eventsDue >= 1;
          eventsDue--) {
        long event = nextEvent++;
        readout.put(
            RUN,
            event,
            0,
            new byte[8],
            result -> {
              if (result.saved() && !claimedEarly.remove(event)) {
                readyMs.put(event, timeline.nowMs());
              }
            });
      }
      timeline.runFor(STEP_MS);
    }
  }

  private void startWorker(CheckedClient worker) {
    RandomGenerator random = simulation.random().fork().generator();
    worker
        .unchecked()
        .workAsync(
            WorkOptions.of(Queue.READY, farm.slots).withLease(Duration.ofSeconds(5)),
            claim -> {
              onClaim(claim.event());
              CompletableFuture<Verdict> verdict = new CompletableFuture<>();
              // Log-normal with a sigma of 0.6 and a mean of 1.
              double factor = Math.exp(0.6 * random.nextGaussian() - 0.18);
              worker
                  .host()
                  .program()
                  .afterMs((long) (farm.thinkMs * factor), () -> verdict.complete(Verdict.DELETE));
              return verdict;
            });
  }

  private void onClaim(long event) {
    long nowMs = timeline.nowMs();
    long oldestMs = readyMs.isEmpty() ? nowMs : readyMs.values().iterator().next();
    Long sinceMs = readyMs.remove(event);
    if (sinceMs == null) {
      claimedEarly.add(event);
      sinceMs = nowMs;
    }
    if (measuring) {
      waitsMs.add(nowMs - sinceMs);
      orderErrorsMs.add(sinceMs - oldestMs);
    }
  }

  private void onSend(Host from, Host to, Object message) {
    if (!measuring) {
      return;
    }
    if (message instanceof Call call && from.address().startsWith("worker")) {
      boolean poll = call.request() instanceof Request.Watch watch && watch.waitMs() == 0;
      requests.merge(poll ? "Poll" : call.request().getClass().getSimpleName(), 1.0, Double::sum);
      requests.merge("ALL", 1.0, Double::sum);
    } else if (message instanceof Response response
        && response.reply() instanceof Reply.Claimed claimed) {
      claimsByNode.merge(from, claimed.grants().size(), Integer::sum);
      requests.merge("(empty)", claimed.grants().isEmpty() ? 1.0 : 0.0, Double::sum);
    }
  }
}
