package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evbuf.simulator.Scenario.bytes;
import static org.evbuf.simulator.Scenario.key;

import java.util.List;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.RunSettings;
import org.evbuf.simulator.cluster.SimNode;
import org.evbuf.simulator.load.Pending;
import org.junit.jupiter.api.Test;

/**
 * A replica is about to give up one of only two copies. The check of the majority rule is the
 * judge, and {@link PlantedBugTest} shows that it would object.
 */
public class PayloadHandoverScenarioTest {
  private static final RunSettings WIDE = RunSettings.of(1).withRangeWidth(4096);

  @Test
  public void drainOfAHolderWaitsUntilOthersHaveFetched() {
    Scenario scenario = new Scenario(4, WIDE);
    scenario.pass(3_000);
    for (int event = 0; event < 40; event++) {
      assertThat(scenario.put(event, 0, new byte[15_000])).isEqualTo(Answer.SAVED);
    }
    List<SimNode> holders = holdersOf(scenario, 39);
    SimNode drained = followerAmong(scenario, holders);
    for (SimNode node : scenario.cluster.nodes()) {
      if (!holders.contains(node)) {
        scenario.simulation.network().lag(node.host(), 40);
      }
    }

    long id = drained.report().id();
    scenario.simulation.insist(
        () -> scenario.simulation.operator().admin("drain", admin -> admin.drain(id, true)));
    scenario.awaitThat("the node is empty", () -> drained.report().replicas().isEmpty());
    drained.cutPower();

    assertThat(scenario.scanAll().value()).hasSize(40);
  }

  @Test
  public void installedStateKeepsAppliedAndUnappliedPayloads() {
    Scenario scenario = new Scenario(3, WIDE);
    scenario.pass(3_000);
    SimNode owner = scenario.ownerOf(0);
    List<SimNode> followers = scenario.followersOf(0);
    scenario.save(2);
    // So that the readout hears of the commit before any follower can.
    List<Runnable> lags =
        followers.stream().map(node -> scenario.simulation.network().lag(node.host(), 3)).toList();
    Pending<?> put = scenario.readout.put(key(0, 0), bytes("acknowledged, and never applied"));
    while (!put.ended()) {
      scenario.pass(1);
    }
    lags.forEach(Runnable::run);
    SimNode chosen = followerAmong(scenario, holdersOf(scenario, 0));
    Runnable reconnect = scenario.simulation.network().isolate(List.of(chosen.host()));
    scenario.save(1);
    followers.stream().filter(node -> node != chosen).forEach(SimNode::cutPower);

    // After a checkpoint and a restart the owner has no entries to send, but only its state.
    scenario.pass(6_000);
    owner.kill();
    owner.start();
    reconnect.run();
    scenario.pass(65_000);

    assertThat(holdersOf(scenario, 0)).containsExactlyInAnyOrder(owner, chosen);
    assertThat(scenario.scanAll().value()).hasSize(3);
  }

  private static List<SimNode> holdersOf(Scenario scenario, long event) {
    return scenario.simulation.majorityRule().holdersOf(key(event, 0));
  }

  private static SimNode followerAmong(Scenario scenario, List<SimNode> holders) {
    assertThat(holders).hasSize(2);
    return holders.get(holders.get(0) == scenario.ownerOf(0) ? 1 : 0);
  }
}
