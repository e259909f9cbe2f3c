package org.evbuf.simulator;

import static org.evbuf.protocol.RunSettings.SHRUNKEN_RETRY_WINDOW_MS;
import static org.evbuf.simulator.world.Violation.Rule.EVERY_EVENT_FINISHES;
import static org.evbuf.simulator.world.Violation.Rule.INTERNAL;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.evbuf.client.EvbufClient;
import org.evbuf.protocol.BusySignal;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.RunSettings;
import org.evbuf.protocol.TriggerTypes;
import org.evbuf.simulator.cluster.SimNode;
import org.evbuf.simulator.load.OrderedLoad;
import org.evbuf.simulator.world.Network;
import org.evbuf.simulator.world.SeededRandom;
import org.evbuf.simulator.world.Timeline;
import org.evbuf.simulator.world.Violation;

/**
 * One subdetector fills a healthy buffer with half-built events, and the others come late. The
 * buffer must never stop, though nodes restart and frames are lost. Its runs have no timeout and
 * stay open, so the checker accepts only whole events. If they have shares, they fill only those,
 * and hold up no other run.
 */
final class FullBufferDrain {
  private static final long FIRST_RUN = 2_000;

  /**
   * News of a share takes a few ticks, in which a readout without pauses would fill these disks.
   */
  private static final int SHARE_GAP_MS = 50;

  /** How long the signal may stay up once the load before has left the buffer empty. */
  private static final int SIGNAL_LINGERS_MS = 5_000;

  private static final int LOOK_MS = 250;

  /** By then the deleted events of the load before give way, and its growth is forgotten. */
  static final long AFTERMATH_MS = SHRUNKEN_RETRY_WINDOW_MS;

  private final Simulation simulation;
  private final SeededRandom random;
  private final EvbufClient client;

  FullBufferDrain(Simulation simulation, SeededRandom random) {
    this.simulation = simulation;
    this.random = random;
    client = simulation.newClient(Role.READOUT).unchecked();
  }

  void demand(boolean withShares) {
    int subdetectors = random.between(2, 6);
    // Deleted events hold room for their retry window, which must be within the patience.
    RunSettings settings =
        RunSettings.of(subdetectors)
            .withMaxFillPercent(withShares ? random.between(2, 15) : 100)
            .withRangeWidth(random.oneOf(1, 4, 64))
            .withRetryWindowMs(random.spread(500, 20_000))
            .withTypes(
                random.chance(0.4)
                    ? OrderedLoad.drawTypes(random, subdetectors)
                    : TriggerTypes.NONE);
    List<Long> runs =
        LongStream.range(FIRST_RUN, FIRST_RUN + random.between(1, 3)).boxed().toList();
    RunSettings fitting =
        runs.size() > simulation.cluster().layout().mostTypedRuns()
            ? settings.withTypes(TriggerTypes.NONE)
            : settings;
    runs.forEach(run -> simulation.insist(() -> simulation.operator().openRun(run, fitting)));
    if (withShares) {
      // Only now, since opening them takes so much of the smallest index that it passes for growth.
      outwaitTheLoadBefore();
    }
    // With the ends of segments that its fragments may leave unused, an event fits one segment.
    int eventBytes = simulation.cluster().layout().sizes().segmentBytes() * 5 / 8;
    OrderedLoad load =
        new OrderedLoad(
            random.fork(),
            simulation::newClient,
            runs,
            subdetectors,
            eventBytes,
            withShares ? SHARE_GAP_MS : 0);
    while (!load.full()) {
      // A readout whose window is nearly all refusals gets only one new put into each round.
      long before = load.settledFragments();
      simulation.demand(
          () -> load.full() || load.settledFragments() > before,
          INTERNAL,
          () -> "the buffer neither fills nor takes puts");
    }
    if (withShares) {
      demandRoomForOthers(runs);
    }
    load.endSoon();

    simulation.network().setWeather(new Network.Weather(0.02, 30, random.oneOf(0, 2) / 100.0));
    restartNodes(random.oneOf(0, 2, 5));
    for (int subdetector = 1; subdetector < subdetectors; subdetector++) {
      simulation.timeline().runFor(random.spread(1, 8_000));
      load.start(subdetector);
    }
    while (!load.done()) {
      long before = load.settledFragments();
      simulation.demand(
          () -> load.settledFragments() > before || load.done(),
          EVERY_EVENT_FINISHES,
          () -> "a full buffer has stopped, though readouts offer " + load.waiting());
    }
    simulation.awaitFinished();
  }

  private void outwaitTheLoadBefore() {
    Timeline timeline = simulation.timeline();
    long fullMs = timeline.nowMs();
    long endMs = fullMs + SIGNAL_LINGERS_MS + AFTERMATH_MS;
    for (; timeline.nowMs() < endMs; timeline.runFor(LOOK_MS)) {
      BusySignal signal = await(client.busy());
      if (signal.fillPermille() >= BusySignal.FALL_PERMILLE) {
        fullMs = timeline.nowMs();
      } else if (timeline.nowMs() - fullMs >= SIGNAL_LINGERS_MS) {
        demandClear(signal);
      }
    }
    demandClear(await(client.busy()));
  }

  private static void demandClear(BusySignal signal) {
    if (signal.cause() == BusySignal.Cause.FULL) {
      throw new Violation(EVERY_EVENT_FINISHES, "an empty buffer still signals that it is full");
    }
  }

  private void demandRoomForOthers(List<Long> runs) {
    BusySignal ofCluster = await(client.busy());
    if (ofCluster.cause() == BusySignal.Cause.FULL) {
      throw new Violation(
          EVERY_EVENT_FINISHES, "runs with shares filled the buffer: %s", ofCluster);
    } else if (runs.stream()
        .noneMatch(run -> await(client.awaitBusy(run, true, Duration.ofSeconds(1))).busy())) {
      throw new Violation(EVERY_EVENT_FINISHES, "a run is refused, and its busy signal is down");
    }
  }

  private BusySignal await(CompletableFuture<BusySignal> signal) {
    simulation.demand(signal::isDone, INTERNAL, () -> "no busy signal came");
    return signal.join();
  }

  private void restartNodes(int restarts) {
    if (restarts == 0) {
      return;
    }
    SimNode node = random.pick(simulation.cluster().upNodes());
    int upMs = random.between(1_000, 10_000);
    simulation.timeline().afterMs(upMs, node::kill);
    simulation
        .timeline()
        .afterMs(
            upMs + random.spread(1, 3_000),
            () -> {
              node.start();
              restartNodes(restarts - 1);
            });
  }
}
