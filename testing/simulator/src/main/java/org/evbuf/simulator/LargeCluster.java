package org.evbuf.simulator;

import static org.evbuf.simulator.world.Violation.Rule.EVERY_EVENT_FINISHES;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.evbuf.client.Claim;
import org.evbuf.client.ClaimOptions;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.RunSettings;
import org.evbuf.simulator.check.Key;
import org.evbuf.simulator.cluster.Layout;
import org.evbuf.simulator.cluster.SimNode;
import org.evbuf.simulator.load.CheckedClient;
import org.evbuf.simulator.world.Timeline;
import org.evbuf.simulator.world.Violation;

/** Many nodes form a cluster, open a run, take load, and lose the controller's machine under it. */
public final class LargeCluster {
  private static final long RUN = 1;
  private static final int SUBDETECTORS = 2;
  private static final int WORKERS = 16;
  private static final int LOAD_MS = 2_000;
  private static final int AWAY_S = 15;

  /**
   * Times are simulated. The simulator charges for messages' flight and for syncs, not for work.
   */
  public record Result(
      long formMs, long openMs, long savedEvents, long slowestPutMs, long repairMs) {}

  private final Simulation simulation;
  private final Timeline timeline;
  private final List<CheckedClient> readouts = new ArrayList<>();
  private long slowestPutMs;

  private LargeCluster(Simulation simulation) {
    this.simulation = simulation;
    timeline = simulation.timeline();
  }

  public static Result run(long seed, int nodes, int groupsPerNode) {
    return run(seed, Layout.large(nodes, groupsPerNode), 2 * nodes, node -> {});
  }

  /** Each lost node is given to {@code later}, one a second, once all count as dead. */
  static Result run(long seed, Layout layout, int events, Consumer<SimNode> later) {
    return new LargeCluster(new Simulation(seed, layout, null)).play(events, later);
  }

  private Result play(int events, Consumer<SimNode> later) {
    simulation.form();
    long formMs = timeline.nowMs();
    RunSettings settings = RunSettings.of(SUBDETECTORS).withRangeWidth(1);
    simulation.insist(() -> simulation.operator().openRun(RUN, settings));
    long openMs = timeline.nowMs() - formMs;

    for (int subdetector = 0; subdetector < SUBDETECTORS; subdetector++) {
      readouts.add(simulation.newClient(Role.READOUT));
    }
    for (int worker = 0; worker < WORKERS; worker++) {
      work(simulation.newClient(Role.WORKER));
    }
    for (int event = 0; event < events; event++) {
      long number = event;
      timeline.afterUs(1000L * LOAD_MS * event / events, () -> trigger(number));
    }
    timeline.runFor(LOAD_MS / 2);
    String machine = simulation.cluster().ownerOf(0).orElseThrow().zone();
    List<SimNode> lost =
        simulation.cluster().nodes().stream().filter(node -> node.zone().equals(machine)).toList();
    for (SimNode node : lost) {
      node.cutPower();
      timeline.afterUs(1_000_000L * (AWAY_S + lost.indexOf(node)), () -> later.accept(node));
    }
    long lostMs = timeline.nowMs();
    timeline.runFor(LOAD_MS);

    simulation.awaitFullCopies();
    long repairMs = timeline.nowMs() - lostMs;
    simulation.awaitFinished();
    simulation.insist(() -> simulation.operator().closeRun(RUN));
    simulation.awaitDrained(RUN);
    return new Result(formMs, openMs, simulation.checker().savedEvents(), slowestPutMs, repairMs);
  }

  private void trigger(long event) {
    long sentMs = timeline.nowMs();
    for (int subdetector = 0; subdetector < SUBDETECTORS; subdetector++) {
      Key key = new Key(RUN, event, subdetector);
      byte[] value = new byte[200];
      simulation.random().generator().nextBytes(value);
      readouts
          .get(subdetector)
          .put(key, value)
          .onEnd(
              answer -> {
                if (answer != Answer.SAVED) {
                  throw new Violation(EVERY_EVENT_FINISHES, "%s got %s", key, answer);
                }
                slowestPutMs = Math.max(slowestPutMs, timeline.nowMs() - sentMs);
              });
    }
  }

  private void work(CheckedClient worker) {
    worker
        .claim(ClaimOptions.of(Queue.READY).withMax(8).withLease(Duration.ofSeconds(5)))
        .onValue(
            claims -> {
              for (Claim claim : claims) {
                worker.act(claim, Action.Kind.DELETE);
              }
            })
        .onEnd(answer -> work(worker));
  }
}
