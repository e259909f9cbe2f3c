package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evbuf.simulator.Scenario.bytes;
import static org.evbuf.simulator.Scenario.key;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Call;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.evbuf.protocol.Response;
import org.evbuf.protocol.RunSettings;
import org.evbuf.simulator.cluster.Layout;
import org.evbuf.simulator.cluster.SimNode;
import org.evbuf.simulator.load.Pending;
import org.evbuf.simulator.world.Network;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An owner is lost, and its groups move on without a needless step or a hasty answer. */
@Tag("slow")
class FailoverScenarioTest {
  @Test
  void aFailoverInABurstLosesAndRepeatsNothing() {
    FailoverModel.Result result = FailoverModel.run(1, 1_300);

    assertThat(result.unsavedPuts()).isZero();
    assertThat(result.falseElections()).isZero();
    assertThat(result.rejections()).isZero();
    assertThat(result.bytesToLostNode()).isZero();
    assertThat(result.repeatedPuts()).isZero();
    assertThat(result.lostLeases()).isZero();
  }

  @Test
  void nearlyEveryFailoverInABurstIsQuick() {
    assertThat(Failovers.FIRST)
        .allMatch(FailoverScenarioTest::isClean)
        .allMatch(result -> result.electedAfterMs() < 2_000 && result.longestPutMs() < 3_000)
        .filteredOn(result -> !isQuick(result))
        .hasSizeLessThan(4);
  }

  /** It ends at the first miss, and has so many seeds that luck hardly lets it pass. */
  @Test
  @ExpectedToFail(
      value = "journal/bugs/slow-failover-near-capacity.md",
      withExceptions = AssertionError.class)
  void itAlwaysIs() {
    assertThat(Failovers.FIRST).allMatch(FailoverScenarioTest::isQuick);
    assertThat(failovers(61, 600).allMatch(FailoverScenarioTest::isQuick)).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/dead-nodes-groups-split-unevenly.md",
      withExceptions = AssertionError.class)
  void theSurvivorsShareADeadNodesGroupsThoughOneWasALittleLate() {
    Simulation simulation = new Simulation(1, Layout.of(3, 10), null);
    Scenario scenario = new Scenario(simulation, RunSettings.of(1).withRangeWidth(1));
    List<SimNode> nodes = scenario.cluster.nodes();
    scenario.pass(5_000);
    simulation.network().lag(nodes.get(2).host(), 20);
    for (long event = 0; event < 300; event++) {
      scenario.readout.put(key(event, 0), new byte[100]);
      scenario.pass(10);
    }
    nodes.get(0).cutPower();
    scenario.pass(3_000);

    assertThat(nodes.subList(1, 3))
        .map(
            node ->
                node.report().replicas().stream()
                    .filter(each -> each.owner() && each.group() != ClusterMap.CONTROLLER)
                    .count())
        .allMatch(owned -> owned >= 14 && owned <= 16);
  }

  private static final class Failovers {
    static final List<FailoverModel.Result> FIRST = failovers(1, 60).toList();
  }

  private static Stream<FailoverModel.Result> failovers(long firstSeed, long lastSeed) {
    return LongStream.rangeClosed(firstSeed, lastSeed)
        .parallel()
        .mapToObj(seed -> FailoverModel.run(seed, 1_300));
  }

  /** Haste that costs anything else doesn't count. */
  private static boolean isQuick(FailoverModel.Result result) {
    return result.electedAfterMs() < 600 && result.longestPutMs() < 2_000 && isClean(result);
  }

  private static boolean isClean(FailoverModel.Result result) {
    return result.unsavedPuts() == 0
        && result.falseElections() == 0
        && result.rejections() == 0
        && result.bytesToLostNode() == 0
        && result.repeatedPuts() == 0
        && result.lostLeases() == 0;
  }

  @Test
  void aNewOwnerJudgesHeldPutsOnlyOnceItsFirstEntryIsApplied() {
    Scenario scenario = new Scenario(3, RunSettings.of(1).withRangeWidth(4096));
    scenario.pass(3_000);
    scenario.save(0);
    SimNode owner = scenario.ownerOf(0);
    List<SimNode> followers = scenario.followersOf(0);
    int group = scenario.groupOf(0);
    // So that the owner is gone before a follower hears that this put has committed.
    Network network = scenario.simulation.network();
    followers.forEach(follower -> network.lag(follower.host(), 3));
    Pending<?> first = scenario.readout.put(key(1, 0), bytes("first"));
    while (!first.ended()) {
      scenario.pass(1);
    }
    owner.cutPower();
    List<Runnable> stalls = new ArrayList<>();
    List<Object> traffic = new ArrayList<>();
    network.tap(
        (from, to, message) -> {
          if (message instanceof Call call) {
            traffic.add(call.request());
          } else if (message instanceof Response response) {
            traffic.add(response.reply());
            if (response.reply() instanceof Reply.Owns owns && owns.group() == group) {
              followers.stream()
                  .filter(voter -> voter.host() != from)
                  .forEach(voter -> stalls.add(voter.disk().stall()));
            }
          }
        });
    scenario.awaitThat("a new owner, whose first entry can't commit", () -> !stalls.isEmpty());
    scenario.pass(20);

    Pending<?> same = scenario.readout.put(key(0, 0), bytes("the fragment of event 0"));
    scenario.pass(50);
    Pending<?> other = scenario.readout.put(key(1, 0), bytes("second"));
    scenario.pass(400);

    assertThat(traffic).filteredOn(Request.Put.class::isInstance).hasSize(2);
    assertThat(traffic).noneMatch(Reply.Answers.class::isInstance);
    stalls.forEach(Runnable::run);
    assertThat(scenario.simulation.await(same).answer()).isEqualTo(Answer.SAVED);
    assertThat(scenario.simulation.await(other).answer()).isEqualTo(Answer.CONFLICT);
    assertThat(traffic).filteredOn(Request.Put.class::isInstance).as("sent only once").hasSize(2);
  }
}
