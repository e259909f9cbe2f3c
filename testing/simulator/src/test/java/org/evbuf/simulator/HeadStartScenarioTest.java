package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evbuf.simulator.Scenario.RUN;

import java.util.List;
import java.util.PrimitiveIterator;
import java.util.stream.LongStream;
import org.evbuf.client.Claim;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.RunSettings;
import org.evbuf.simulator.check.Key;
import org.evbuf.simulator.cluster.SimNode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A run that goes ahead of others. */
public class HeadStartScenarioTest {
  private static final long EXPRESS = RUN + 1;
  private static final int HANDLER_MS = 50;

  private Scenario scenario;

  /** A range of 64 keeps the worker at one node for 3 s, and the backlog lasts for 40. */
  @Test
  public void anExpressEventPassesABacklogOnAnyNode() {
    start(12, 600_000);
    for (long event = 0; event < 800; event++) {
      scenario.save(event);
    }
    scenario.pass(20_000);
    assertThat(filterOne()).isEqualTo(RUN);
    for (long event = 0; event < 12; event++) {
      saveExpress(event);
      int passed = 0;
      while (filterOne() != EXPRESS) {
        assertThat(++passed * HANDLER_MS).as("the express event's wait").isLessThan(1_500);
      }
    }
  }

  @Test
  public void anExpressEventPassesABacklogInItsGroup() {
    start(3, 600_000);
    for (long event = 0; event < 6; event++) {
      scenario.save(64 * event);
    }
    saveExpress(0);
    assertThat(LongStream.generate(this::filterOne).limit(7).toArray()).startsWith(EXPRESS);
  }

  @Test
  public void aFloodOfThemDelaysOthersOnlyByTheHeadStart() {
    start(3, 5_000);
    scenario.save(0);
    long savedMs = scenario.simulation.timeline().nowMs();
    long event = 0;
    do {
      saveExpress(event++);
      scenario.pass(HANDLER_MS);
      assertThat(scenario.simulation.timeline().nowMs() - savedMs)
          .as("the other's wait")
          .isLessThan(7_000);
    } while (filterOne() == EXPRESS);
  }

  @Test
  public void anOutageCountsAsTheOthersWait() {
    start(3, 5_000);
    scenario.save(0);
    scenario.cluster.nodes().forEach(SimNode::kill);
    scenario.pass(20_000);
    scenario.cluster.nodes().forEach(SimNode::start);
    saveExpress(expressEventsBesideEvent0().findFirst().orElseThrow());
    assertThat(filterOne()).as("the run that goes first").isEqualTo(RUN);
  }

  /** The express event's turn comes after the outage, and no entry comes before the claim. */
  @Test
  void soItDoesInANewOwnersFirstClaim() {
    start(3, RunSettings.of(1).withHeadStartMs(5_000).withClaimAfterMs(100));
    scenario.save(0);
    saveExpress(expressEventsBesideEvent0().findFirst().orElseThrow());
    scenario.cluster.nodes().forEach(SimNode::kill);
    scenario.pass(20_000);
    scenario.cluster.nodes().forEach(SimNode::start);
    scenario.passUntil(() -> scenario.cluster.ownerOf(scenario.groupOf(0)).isPresent());
    scenario.pass(200);
    assertThat(filterOne()).as("the run that goes first").isEqualTo(RUN);
  }

  /** The second start finds the first outage in a checkpoint or in the log. */
  @ParameterizedTest
  @CsvSource({"50000, false", "90000, true"})
  void outagesAddUpAndCountForNoMoreThanTheyLasted(int headStartMs, boolean passes) {
    start(3, headStartMs);
    scenario.save(0);
    for (int outage = 0; outage < 2; outage++) {
      scenario.cluster.nodes().forEach(SimNode::cutPower);
      scenario.pass(20_000);
      scenario.cluster.nodes().forEach(SimNode::start);
      scenario.pass(15_000);
    }
    saveExpress(expressEventsBesideEvent0().findFirst().orElseThrow());
    assertThat(filterOne()).isEqualTo(passes ? EXPRESS : RUN);
  }

  @ParameterizedTest
  @CsvSource({"15000, false", "60000, true"})
  void aNodeThatKeptRunningGoesByItsOwnClock(int headStartMs, boolean passes) {
    start(3, headStartMs);
    SimNode ahead = scenario.cluster.nodes().get(0);
    List<SimNode> others = scenario.cluster.nodes().subList(1, 3);
    ahead.kill();
    ahead.setClockErrorMs(90_000);
    ahead.start();
    scenario.pass(120_000);
    scenario.save(0);
    scenario.pass(1_000);
    others.forEach(node -> node.host().program().pause());
    scenario.pass(20_000);
    others.forEach(node -> node.host().program().resume());
    scenario.pass(3_000);
    for (int change = 0; change < 2; change++) {
      SimNode owner = scenario.cluster.ownerOf(scenario.groupOf(0)).orElseThrow();
      owner.host().program().pause();
      scenario.pass(3_000);
      owner.host().program().resume();
      scenario.pass(2_000);
    }
    saveExpress(expressEventsBesideEvent0().findFirst().orElseThrow());
    assertThat(filterOne()).isEqualTo(passes ? EXPRESS : RUN);
  }

  /** In another group, a worker may get to the other event sooner. */
  @Test
  public void inOneGroupTheOtherWaitsJustThatLong() {
    start(3, 5_000);
    scenario.save(0);
    long savedMs = scenario.simulation.timeline().nowMs();
    PrimitiveIterator.OfLong events = expressEventsBesideEvent0().iterator();
    long waitMs;
    do {
      saveExpress(events.nextLong());
      waitMs = scenario.simulation.timeline().nowMs() - savedMs;
    } while (waitMs < 7_000 && filterOne() == EXPRESS);
    assertThat(waitMs).as("the other's wait").isBetween(4_500L, 5_500L);
  }

  @Test
  void aHeadStartBeginsWhenTheClaimAfterTimeEnds() {
    start(3, RunSettings.of(1).withHeadStartMs(600_000).withClaimAfterMs(2_000));
    LongStream.range(0, 3).forEach(scenario::save);
    saveExpress(expressEventsBesideEvent0().findFirst().orElseThrow());
    assertThat(filterOne()).isEqualTo(RUN);
    scenario.pass(2_100);
    assertThat(filterOne()).isEqualTo(EXPRESS);
  }

  @Test
  void theOrderOutlivesEveryNodesPower() {
    start(3, 600_000);
    for (long event = 0; event < 30; event++) {
      scenario.save(64 * event);
    }
    saveExpress(0);
    scenario.cluster.nodes().forEach(SimNode::cutPower);
    scenario.cluster.nodes().forEach(SimNode::start);
    scenario.pass(10_000);
    assertThat(filterOne()).isEqualTo(EXPRESS);
  }

  @Test
  void aHeadStartIsNoBacklog() {
    start(3, 600_000);
    saveExpress(0);
    scenario.pass(3_000);
    assertThat(
            scenario.cluster.reports().stream()
                .mapToLong(report -> report.gauges().oldestReadyMs())
                .max()
                .orElseThrow())
        .isBetween(1L, 5_000L);
  }

  private LongStream expressEventsBesideEvent0() {
    return LongStream.range(0, 10_000)
        .filter(event -> scenario.cluster.groupOf(EXPRESS, event) == scenario.groupOf(0));
  }

  private void start(int nodes, int headStartMs) {
    start(nodes, RunSettings.of(1).withHeadStartMs(headStartMs));
  }

  private void start(int nodes, RunSettings settings) {
    scenario = new Scenario(nodes, RunSettings.of(1).withRangeWidth(64));
    RunSettings express = settings.withRangeWidth(1);
    scenario.simulation.insist(() -> scenario.simulation.operator().openRun(EXPRESS, express));
  }

  private void saveExpress(long event) {
    assertThat(
            scenario
                .simulation
                .await(scenario.readout.put(new Key(EXPRESS, event, 0), new byte[1]))
                .answer())
        .isEqualTo(Answer.SAVED);
  }

  /** Returns the event's run. */
  private long filterOne() {
    Claim claim = scenario.claimOne();
    scenario.pass(HANDLER_MS);
    assertThat(scenario.act(claim, Action.Kind.DELETE)).isEqualTo(Answer.OK);
    return claim.run();
  }
}
