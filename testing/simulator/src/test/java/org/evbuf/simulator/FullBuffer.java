package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.stream.LongStream;
import org.evbuf.client.Claim;
import org.evbuf.client.ClaimOptions;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Holdup;
import org.evbuf.protocol.Incomplete;
import org.evbuf.protocol.NodeReport;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.RunSettings;
import org.evbuf.simulator.check.Key;
import org.evbuf.simulator.cluster.Layout;
import org.evbuf.simulator.cluster.SimNode;
import org.evbuf.simulator.load.Pending;

/** A buffer that one readout fills, readouts that put in order, and a filter that deletes. */
final class FullBuffer {
  static final int EARLY_BYTES = 8_000;
  static final int ROUND_MS = 250;
  static final String STOPPED = "the time for which the buffer has stopped";

  /** Longer than offers and grants last at first. */
  private static final int LONGEST_STOP_MS = 25_000;

  private static final List<Answer> UNSETTLED =
      List.of(Answer.FULL, Answer.NO_MAJORITY, Answer.UNKNOWN);

  record EventId(long run, long event) {}

  final Scenario scenario;

  /** Those that {@link #clog} began, and any that a test adds. */
  final List<EventId> events = new ArrayList<>();

  final List<EventId> whole = new ArrayList<>();
  final List<EventId> incomplete = new ArrayList<>();
  final List<Readout> readouts = new ArrayList<>();

  /** Otherwise it makes one claim, of one group's events, however long the readouts take. */
  boolean farmTakesAllInEachRound;

  /** It can hold only so many fragments that are refused. */
  final class Readout {
    final Deque<Key> unsent = new ArrayDeque<>();
    final List<Key> held = new ArrayList<>();
    int window;
    int bytes;

    /** A writer's resends go round, so they start anywhere. */
    void send() {
      while (held.size() < window && !unsent.isEmpty()) {
        held.add(unsent.remove());
      }
      Collections.rotate(held, 7);
      List<Key> round = List.copyOf(held);
      // A batch must fit one of these small segments.
      for (int from = 0, step = Math.max(1, 16_000 / (bytes + 64));
          from < round.size();
          from += step) {
        round.stream()
            .skip(from)
            .limit(step)
            .map(this::send)
            .toList()
            .forEach(scenario.simulation::await);
      }
    }

    private Pending<?> send(Key key) {
      return scenario
          .readout
          .put(key, new byte[bytes])
          .onEnd(
              answer -> {
                if (!UNSETTLED.contains(answer)) {
                  held.remove(key);
                }
              });
    }

    int unsettled() {
      return held.size() + unsent.size();
    }
  }

  FullBuffer(int nodes, RunSettings settings) {
    this(Layout.of(nodes, 1), settings);
  }

  FullBuffer(Layout layout, RunSettings settings) {
    this(new Simulation(1, layout, null), settings);
  }

  FullBuffer(Simulation simulation, RunSettings settings) {
    scenario = new Scenario(simulation, settings);
  }

  static List<EventId> ids(long run, long first, int count) {
    return LongStream.range(first, first + count)
        .mapToObj(event -> new EventId(run, event))
        .toList();
  }

  void open(long run, RunSettings settings) {
    scenario.simulation.insist(() -> scenario.simulation.operator().openRun(run, settings));
  }

  Readout readout(int subdetector, List<EventId> ids, int window, int bytes) {
    Readout readout = new Readout();
    ids.forEach(id -> readout.unsent.add(new Key(id.run, id.event, subdetector)));
    readout.window = window;
    readout.bytes = bytes;
    readouts.add(readout);
    return readout;
  }

  /** Begins events with subdetector 0 until there is no room. */
  void clog(long run, long first) {
    long event = first;
    // The first refusals end as late copies are made, and garbage is collected.
    for (long before = -1; event != before; ) {
      before = event;
      scenario.pass(4_000);
      event = putUntilRefused(run, event, Long.MAX_VALUE);
    }
  }

  /** Returns the first event that it hasn't begun. */
  long putUntilRefused(long run, long first, long end) {
    long event = first;
    while (event < end && put(new Key(run, event, 0), EARLY_BYTES) == Answer.SAVED) {
      events.add(new EventId(run, event++));
    }
    return event;
  }

  Answer put(Key key, int bytes) {
    return scenario.simulation.await(scenario.readout.put(key, new byte[bytes])).answer();
  }

  void goOnUntilAllAreDone() {
    goOnUntilAllAreDone(ROUND_MS, LONGEST_STOP_MS);
  }

  void goOnUntilAllAreDone(int roundMs, int longestStopMs) {
    long movedMs = nowMs();
    for (int left = unsettled(), round = 0; left > 0; left = unsettled(), round++) {
      assertThat(round).as("the rounds that they take").isLessThan(1_200);
      goOnFor(1, roundMs);
      movedMs = unsettled() < left ? nowMs() : movedMs;
      assertThat(nowMs() - movedMs).as(STOPPED).isLessThan(longestStopMs);
    }
    // Events may still wait for a subdetector that was left out.
    for (int before = -1; whole.size() + incomplete.size() > before; goOnFor(5_000, ROUND_MS)) {
      before = whole.size() + incomplete.size();
    }
  }

  private int unsettled() {
    return readouts.stream().mapToInt(Readout::unsettled).sum();
  }

  void goOnFor(int durationMs, int roundMs) {
    for (long endMs = nowMs() + durationMs; nowMs() < endMs; scenario.pass(roundMs)) {
      readouts.forEach(Readout::send);

      int before;
      do {
        before = whole.size() + incomplete.size();
        filter();
      } while (farmTakesAllInEachRound && whole.size() + incomplete.size() > before);
    }
  }

  void filter() {
    ClaimOptions options =
        Scenario.options(Queue.READY)
            .withMax(64)
            .withLease(Duration.ofSeconds(20))
            .withWait(Duration.ZERO);
    for (Claim claim : scenario.simulation.insist(() -> scenario.worker.claim(options)).value()) {
      EventId id = new EventId(claim.grant().run(), claim.grant().event());
      (claim.grant().incomplete() == Incomplete.NO ? whole : incomplete).add(id);
      scenario.act(claim, Action.Kind.DELETE);
    }
  }

  /** What the nodes tell the status. */
  Holdup holdup(long run) {
    return scenario.cluster.reports().stream()
        .flatMap(report -> report.runs().stream())
        .filter(each -> each.run() == run)
        .reduce(NodeReport.Run::plus)
        .flatMap(NodeReport.Run::holdup)
        .orElseThrow();
  }

  /** Leaves out the spans that the nodes name, and returns their subdetectors. */
  List<Integer> leaveOutWhatIsNotOffered(long run) {
    Holdup holdup = holdup(run);
    for (int subdetector : holdup.unoffered()) {
      Holdup.Suspect span = holdup.unofferedSpan(subdetector).orElseThrow();
      scenario.simulation.insist(
          () ->
              scenario
                  .simulation
                  .operator()
                  .leaveOut(run, subdetector, span.firstEvent(), span.lastEvent()));
    }
    return holdup.unoffered();
  }

  void restart(SimNode node) {
    node.kill();
    node.start();
  }

  private long nowMs() {
    return scenario.simulation.timeline().nowMs();
  }
}
