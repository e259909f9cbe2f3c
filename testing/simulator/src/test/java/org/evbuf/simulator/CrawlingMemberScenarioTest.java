package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Fitness.Reason;
import org.evbuf.protocol.RunSettings;
import org.evbuf.server.replica.Replica;
import org.evbuf.simulator.cluster.SimNode;
import org.evbuf.simulator.world.Program;
import org.evbuf.simulator.world.Timeline;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A group has a dead member, and one whose process runs only for a moment now and then. */
@Tag("slow")
class CrawlingMemberScenarioTest {
  private static final int EVENTS = 40;
  private static final int RUNS_MS = 10;

  private Scenario scenario;
  private SimNode owner;
  private SimNode chosen;
  private SimNode spare;

  /** One group takes every event, and its spare has yet to fetch their payloads. */
  private void saveEvents(int nodes) {
    scenario = new Scenario(nodes, RunSettings.of(1).withRangeWidth(4096));
    scenario.pass(12_000);
    for (int event = 0; event < EVENTS; event++) {
      scenario.save(event);
    }
    owner = scenario.ownerOf(0);
    List<SimNode> followers = scenario.followersOf(0);
    int first = holdersOfLastEvent().contains(followers.get(0)) ? 0 : 1;
    chosen = followers.get(first);
    spare = followers.get(1 - first);
    assertThat(holdersOfLastEvent()).containsExactlyInAnyOrder(owner, chosen);
  }

  private List<SimNode> holdersOfLastEvent() {
    return scenario.simulation.majorityRule().holdersOf(Scenario.key(EVENTS - 1, 0));
  }

  /** No counter of the kernel shows this, as with a signal or a frozen control group. */
  private void stopAgainAndAgain(SimNode node, int stoppedMs) {
    Program program = node.host().program();
    Timeline timeline = scenario.simulation.timeline();
    program.pause();
    timeline.afterUs(1000L * stoppedMs, program::resume);
    timeline.afterUs(1000L * (stoppedMs + RUNS_MS), () -> stopAgainAndAgain(node, stoppedMs));
  }

  @Test
  void aNodeThatIsStoppedAgainAndAgainIsStarvedAndHandsOver() {
    saveEvents(3);
    stopAgainAndAgain(owner, 190);
    scenario.pass(3_000);

    assertThat(owner.report().gauges().fitness().reason()).isEqualTo(Reason.STARVED);
    assertThat(owner.replicas()).noneMatch(Replica::leads);
  }

  /** No node is left to repair it. With a dead owner, only the slow node has the payloads. */
  @ParameterizedTest
  @CsvSource({
    "400, false, false",
    "1300, false, false",
    "1300, false, true",
    "1300, true, false",
    "1300, true, true",
    "1900, true, false"
  })
  void itsEventsAreFinishedAtThatMembersPace(int stoppedMs, boolean ownerFails, boolean freezes) {
    saveEvents(3);
    stopAgainAndAgain(chosen, stoppedMs);
    SimNode failing = ownerFails ? owner : spare;
    if (freezes) {
      failing.host().program().pause();
    } else {
      failing.kill();
    }
    scenario.pass(20 * stoppedMs);
    long elections = scenario.electionsWon();
    assertThat(scenario.ownerOf(0)).isNotSameAs(chosen);

    scenario.drain();
    assertThat(scenario.electionsWon()).isEqualTo(elections);
  }

  @ParameterizedTest
  @ValueSource(ints = {400, 1300})
  void itIsRepairedWithoutWaitingForThatMembersCopies(int stoppedMs) {
    saveEvents(5);
    int group = scenario.groupOf(0);
    long dead = chosen.report().id();
    long slow = spare.report().id();
    List<Integer> slowNodesGroups = groupsOf(slow);
    // This stands for a backlog that would take it minutes to fetch.
    scenario.withholdFetchedPayloadsFrom(spare);
    stopAgainAndAgain(spare, stoppedMs);
    chosen.kill();
    scenario.pass(14_000 + 8 * stoppedMs);

    ClusterMap.Group repaired = scenario.cluster.map().groups().get(group);
    assertThat(repaired.members().voters()).hasSize(3).doesNotContain(dead);
    assertThat(holdersOfLastEvent()).doesNotContain(spare);
    assertThat(groupsOf(slow)).as("it is given no replica").isEqualTo(slowNodesGroups);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/starved-follower-succeeds-a-dead-owner.md",
      withExceptions = AssertionError.class)
  void aPutIsSavedInTimeThoughThatMemberIsFirstToSucceedTheDeadOwner() {
    saveEvents(3);
    stopAgainAndAgain(chosen, 800);
    // So that each step takes it a turn, as on a real node.
    scenario.simulation.network().lag(chosen.host(), RUNS_MS);
    owner.kill();

    Timeline timeline = scenario.simulation.timeline();
    for (int event = EVENTS; event < EVENTS + 10; event++) {
      long startMs = timeline.nowMs();
      scenario.save(event);
      assertThat(timeline.nowMs() - startMs).as("the put's wait").isLessThan(2_000);
    }
  }

  private List<Integer> groupsOf(long node) {
    return scenario.cluster.map().groups().stream()
        .filter(group -> group.target().contains(node))
        .map(ClusterMap.Group::id)
        .toList();
  }
}
