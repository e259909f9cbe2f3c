package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evbuf.simulator.Scenario.key;

import java.util.List;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.RunSettings;
import org.evbuf.simulator.cluster.SimNode;
import org.junit.jupiter.api.Test;

/** A starved node gets and serves only the payloads that can't wait. */
public class UnfitCopiesScenarioTest {
  private static final int EVENTS = 20;

  /** One group takes every event of these tests. */
  private final Scenario scenario = new Scenario(3, RunSettings.of(1).withRangeWidth(4096));

  private final SimNode owner;
  private final SimNode chosen;
  private final SimNode spare;

  /** Event 0 has just been saved. */
  public UnfitCopiesScenarioTest() {
    scenario.pass(3_000);
    scenario.save(0);
    owner = scenario.ownerOf(0);
    List<SimNode> followers = scenario.followersOf(0);
    int first = holdersOf(0).contains(followers.get(0)) ? 0 : 1;
    chosen = followers.get(first);
    spare = followers.get(1 - first);
  }

  private List<SimNode> holdersOf(long event) {
    return scenario.simulation.majorityRule().holdersOf(key(event, 0));
  }

  private Runnable starve(SimNode node) {
    Runnable feed = node.host().processor().starve(0.8);
    scenario.passUntil(() -> node.report().gauges().fitness().needsRelief());
    scenario.pass(200);
    return feed;
  }

  private void saveMore() {
    for (int event = 1; event <= EVENTS; event++) {
      scenario.save(event);
      scenario.pass(500);
    }
  }

  private void demandAllCopiesInTime() {
    CopyDeadline.demand(scenario.simulation, scenario.simulation.timeline().nowUs(), 0);
  }

  @Test
  void itGetsItsCopiesOnceItIsFitAgain() {
    Runnable feed = starve(chosen);
    saveMore();
    assertThat(holdersOf(1)).containsExactlyInAnyOrder(owner, spare);

    feed.run();
    scenario.pass(10_000);
    assertThat(holdersOf(EVENTS)).hasSize(3);
  }

  @Test
  public void orWithinAMinuteIfItStaysStarved() {
    starve(chosen);
    saveMore();
    scenario.pass(30_000);
    assertThat(chosen.report().counters().fetchedBytes()).isZero();

    demandAllCopiesInTime();
  }

  @Test
  void soDoesItServeTheLastCopy() {
    starve(chosen);
    owner.cutPower();
    scenario.pass(20_000);

    demandAllCopiesInTime();
  }

  @Test
  void aKeptEventWaitsTooButNoLonger() {
    starve(spare);
    assertThat(scenario.act(scenario.claimOne(), Action.Kind.KEEP)).isEqualTo(Answer.OK);
    scenario.pass(20_000);
    assertThat(spare.report().counters().fetchedBytes()).isZero();

    demandAllCopiesInTime();
  }

  @Test
  void aDeadFollowerBringsItOldPayloadsAndNewOnes() {
    starve(spare);
    assertThat(holdersOf(0)).doesNotContain(spare);
    chosen.cutPower();
    scenario.pass(3_000);
    assertThat(holdersOf(0)).contains(spare);

    saveMore();
    assertThat(holdersOf(EVENTS)).contains(spare);
    demandAllCopiesInTime();
  }

  @Test
  void aClaimDoesNotWaitForItToRecover() {
    starve(chosen);
    owner.cutPower();
    scenario.pass(3_000);

    assertThat(scenario.ownerOf(0)).isEqualTo(spare);
    assertThat(scenario.claimOne().grant().inline()).isTrue();
  }
}
