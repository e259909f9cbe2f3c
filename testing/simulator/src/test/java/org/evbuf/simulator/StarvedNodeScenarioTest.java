package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.evbuf.protocol.Fitness;
import org.evbuf.protocol.Fitness.Reason;
import org.evbuf.protocol.RunSettings;
import org.evbuf.server.replica.Replica;
import org.evbuf.simulator.cluster.Cluster;
import org.evbuf.simulator.cluster.SimNode;
import org.evbuf.simulator.world.CpuCost;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Another tenant takes most of a machine. Each node starts out owning four groups. */
@Tag("slow")
class StarvedNodeScenarioTest {
  private static final int EVENTS_PER_S = 100;

  private final BurstModel model =
      new BurstModel(6, RunSettings.of(4).withRangeWidth(1), 2_000, new CpuCost(50, 0.07));
  private final SimNode node = model.nodes.get(0);

  StarvedNodeScenarioTest() {
    putFor(5_000);
    assertThat(model.ownsAGroup(node)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 14, 28, 42})
  void itIsSparedWithinThreeTenthsOfASecondAndItsGroupsLeaveWithinTwoSeconds(int phaseMs) {
    putFor(phaseMs);
    starve(node);
    putFor(300);
    assertThat(fitnessOf(node).needsRelief()).isTrue();

    assertThat(putFor(1_700).longestPutMs()).isLessThan(300);
    assertThat(fitnessOf(node).reason()).isEqualTo(Reason.STARVED);
    assertThat(node.replicas()).noneMatch(Replica::leads);
    assertThat(putFor(2_000).longestPutMs()).isLessThan(300);
  }

  @Test
  void itStaysUnfitWhileItIsIdleAndGetsItsGroupsBackOnceItHasRecovered() {
    Runnable recover = starve(node);
    putFor(2_000);
    for (int second = 0; second < 200; second++) {
      model.timeline.runFor(1_000);
      assertThat(fitnessOf(node).reason()).isEqualTo(Reason.STARVED);
      assertThat(model.ownsAGroup(node)).isFalse();
    }

    recover.run();
    model.timeline.runFor(3_000);
    assertThat(fitnessOf(node).fit()).isTrue();
    model.timeline.runFor(3_000);
    assertThat(node.replicas()).filteredOn(Replica::leads).hasSize(4);
  }

  @Test
  void anIdleClusterMovesNothingButRelievesItAsAFillBegins() {
    model.timeline.runFor(60_000);
    long elections = elections();
    starve(node);
    model.timeline.runFor(10_000);
    assertThat(elections()).isEqualTo(elections);

    assertThat(putFor(1_000).longestPutMs()).isLessThan(300);
    assertThat(model.ownsAGroup(node)).isFalse();
  }

  @Test
  void aClusterThatIsBusyEverywhereMovesNothingForIt() {
    long elections = elections();
    model.trigger(6_000, 1_000);
    starve(node);
    model.trigger(6_000, 3_000);

    assertThat(fitnessOf(node).reason()).isEqualTo(Reason.STARVED);
    assertThat(elections()).isEqualTo(elections);
  }

  @Test
  void aGroupWithTwoStarvedMembersGoesToTheThird() {
    List<SimNode> starved = model.nodes.subList(0, 2);
    starved.forEach(this::starve);

    assertThat(putFor(2_500).longestPutMs()).isLessThan(300);
    assertThat(starved).noneMatch(model::ownsAGroup);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, EVENTS_PER_S})
  void nodesThatAreAllStarvedTogetherMoveNothing(int eventsPerS) {
    long elections = elections();
    for (int spell = 0; spell < 12; spell++) {
      List<Runnable> recoveries = model.nodes.stream().map(this::starve).toList();
      model.trigger(eventsPerS, 1_014);
      recoveries.forEach(Runnable::run);
      model.trigger(eventsPerS, 1_000);
    }

    assertThat(elections()).isEqualTo(elections);
  }

  @Test
  void nodesThatAreAllSaturatedMoveNothing() {
    long elections = elections();

    assertThat(model.trigger(4_000, 4_000).longestPutMs()).isGreaterThan(1_000);
    assertThat(elections()).isEqualTo(elections);
  }

  @Test
  void aSlowDiskIsRelievedButNotIfAllAreAsSlow() {
    long elections = elections();
    model.nodes.forEach(each -> each.disk().setSlowestUs(400_000));
    putFor(8_000);
    assertThat(elections()).isEqualTo(elections);

    model.nodes.subList(1, 6).forEach(each -> each.disk().setSlowestUs(2_000));
    putFor(8_000);
    assertThat(fitnessOf(node).reason()).isEqualTo(Reason.SLOW_DISK);
    assertThat(model.ownsAGroup(node)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {2_000, 2_100, 2_250, 2_350})
  void rangesLeaveAFitNodeThatCannotCarryItsShare(int healthyMs) {
    assertThat(longestPutMsBesideANarrowLink(9, healthyMs)).isLessThan(500);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/small-cluster-waits-for-a-slow-node.md",
      withExceptions = AssertionError.class)
  void soTheyDoInASmallCluster() {
    for (int healthyMs : new int[] {2_000, 2_100, 2_250, 2_350}) {
      assertThat(longestPutMsBesideANarrowLink(6, healthyMs)).isLessThan(500);
    }
  }

  /** The link's queue stays too short for a verdict. */
  private static long longestPutMsBesideANarrowLink(int nodes, int healthyMs) {
    RunSettings run = RunSettings.of(4).withRangeWidth(1).withStandIns(nodes > 6);
    BurstModel heavy = new BurstModel(nodes, run, 80_000, new CpuCost(5, 0.005));
    int eventsPerS = 200 * nodes / 6;
    heavy.trigger(eventsPerS, healthyMs);
    heavy.simulation.network().throttleDataLinks(heavy.nodes.get(0).host(), 2_500_000);
    heavy.trigger(eventsPerS, 7_000);
    return heavy.trigger(eventsPerS, 1_000).longestPutMs();
  }

  /** No handover can help, as all three members are as slow. */
  @Test
  void rangesLeaveAGroupWhoseFitMembersAreAllSaturated() {
    CpuCost cost = new CpuCost(50, 0.07);
    BurstModel wide =
        new BurstModel(12, RunSettings.of(4).withRangeWidth(1).withStandIns(true), 40_000, cost);
    wide.trigger(60, 12_000);
    Cluster cluster = wide.simulation.cluster();
    List<SimNode> members = cluster.holdersOf(cluster.groupsOf(Models.RUN)[0]);
    members.forEach(member -> member.setCost(cost.times(4)));

    assertThat(wide.trigger(160, 6_000).longestPutMs()).isLessThan(2_000);
    assertThat(members).allMatch(member -> fitnessOf(member).fit());
  }

  private Runnable starve(SimNode victim) {
    return Sickness.STARVED.afflict(victim, model.simulation.network());
  }

  private BurstModel.Result putFor(int durationMs) {
    return model.trigger(EVENTS_PER_S, durationMs);
  }

  private long elections() {
    return model.nodes.stream().mapToLong(each -> each.report().counters().electionsWon()).sum();
  }

  private static Fitness fitnessOf(SimNode node) {
    return node.report().gauges().fitness();
  }
}
