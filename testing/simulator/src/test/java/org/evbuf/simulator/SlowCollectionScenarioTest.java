package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.evbuf.client.Claim;
import org.evbuf.client.ClaimOptions;
import org.evbuf.client.PutResult;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.RunSettings;
import org.evbuf.server.support.CoverageMark;
import org.evbuf.simulator.cluster.Layout;
import org.evbuf.simulator.cluster.SimNode;
import org.evbuf.simulator.load.Pending;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * A slow disk frees its segments more slowly than a buffer with room to spare goes through them.
 */
@Tag("slow")
class SlowCollectionScenarioTest {
  private static final byte[] FRAGMENT = new byte[4_000];
  private static final int ROUND_EVENTS = 32;
  private static final int KEEP_ONE_IN = 16;

  /** Under the time that makes a node sick. */
  private static final int READ_MS = 2_000;

  enum Backlog {
    /** Most events are deleted while the slow node puts their copies off. */
    SHORT(100, 8, 120),
    /** Events outlive that time, so it runs out of room. */
    LONG(480, 120, 520);

    final int segments;
    final int rounds;
    final int allRounds;

    Backlog(int segments, int rounds, int allRounds) {
      this.segments = segments;
      this.rounds = rounds;
      this.allRounds = allRounds;
    }
  }

  private Scenario scenario;
  private long nextEvent;

  @ParameterizedTest
  @CsvSource({"3, SHORT", "4, SHORT", "3, LONG", "4, LONG"})
  void oneSlowDiskHoldsUpNoPutAndCatchesUpLater(int nodes, Backlog backlog) {
    outrunOneDisk(nodes, backlog).disk().delayReadsMs(0);
    scenario.simulation.awaitFullCopies();
  }

  @ParameterizedTest
  @EnumSource(Backlog.class)
  void theNodeThatWasLeftBehindStandsInForAnotherThoughItStaysSlow(Backlog backlog) {
    outrunOneDisk(3, backlog);
    scenario.cluster.nodes().get(0).kill();

    for (int group = 0; group < 3; group++, nextEvent++) {
      int tries = 0;
      while (scenario.put(nextEvent, 0, FRAGMENT) != Answer.SAVED) {
        assertThat(++tries).isLessThan(10);
      }
    }
  }

  private SimNode outrunOneDisk(int nodes, Backlog backlog) {
    start(nodes, backlog.segments, backlog.segments);
    SimNode slow = scenario.cluster.nodes().get(1);
    slow.disk().delayReadsMs(READ_MS);
    scenario.pass(10_000);

    for (int round = 0; round < backlog.allRounds; round++) {
      long startMs = scenario.simulation.timeline().nowMs();
      List<Pending<PutResult>> puts =
          Stream.generate(() -> scenario.readout.put(Scenario.key(nextEvent++, 0), FRAGMENT))
              .limit(ROUND_EVENTS)
              .toList();
      assertThat(puts).allMatch(put -> scenario.simulation.await(put).answer() == Answer.SAVED);
      assertThat(scenario.simulation.timeline().nowMs() - startMs).isLessThan(1_000);
      if (round >= backlog.rounds) {
        filterOneRound();
      }
      scenario.pass(400);
    }
    if (backlog == Backlog.LONG) {
      assertThat(scenario.simulation.coverage().count(CoverageMark.APPEND_DROPPED_FOR_ROOM))
          .isPositive();
    }
    return slow;
  }

  @Test
  void aSlowNodeThatIsFullStillCounts() {
    SimNode small = start(3, 100, 40);
    small.disk().setSlowestUs(1_000_000);
    scenario.pass(10_000);

    while (scenario.put(nextEvent, 0, FRAGMENT) == Answer.SAVED) {
      assertThat(nextEvent++ * FRAGMENT.length).isLessThan(40L << 16);
      scenario.pass(100);
    }
    small.disk().setSlowestUs(1_500);
    scenario.drain();
    scenario.simulation.awaitFullCopies();
  }

  /** Returns the first node, whose size may differ. */
  private SimNode start(int nodes, int segments, int segmentsOfFirst) {
    Layout usual = Layout.of(nodes, 1);
    Layout layout = new Layout(usual.shape(), 1, segments, usual.sizes(), usual.indexBytes());
    Simulation simulation = new Simulation(1, layout, null);
    simulation
        .cluster()
        .sizeNextDisk((12 << 10) + (long) segmentsOfFirst * usual.sizes().segmentBytes());
    scenario =
        new Scenario(simulation, RunSettings.of(1).withRangeWidth(1).withRetryWindowMs(1_000));
    return scenario.cluster.nodes().get(0);
  }

  private void filterOneRound() {
    ClaimOptions options = Scenario.options(Queue.READY).withLease(Duration.ofSeconds(30));
    for (int left = ROUND_EVENTS; left > 0; ) {
      List<Claim> claims = scenario.claim(options.withMax(left));
      assertThat(claims).isNotEmpty();
      left -= claims.size();
      claims.stream()
          .map(claim -> scenario.worker.act(claim, verdictOn(claim)))
          .toList()
          .forEach(scenario.simulation::await);
    }
  }

  private static Action.Kind verdictOn(Claim claim) {
    return claim.event() % KEEP_ONE_IN == 0 ? Action.Kind.KEEP : Action.Kind.DELETE;
  }
}
