package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.evbuf.client.Admin;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.simulator.cluster.SimNode;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Of the controller's five voters one is dead, and one was rebooted and waits for it. */
class LostBesideAHungDiskScenarioTest {
  private final Scenario scenario = LostNodeScenarioTest.withFiveReplicas();
  private final Simulation simulation = scenario.simulation;
  private SimNode owner;
  private SimNode follower;
  private List<Long> dead;

  @BeforeEach
  void loseOneVoterAndRebootAnother() {
    scenario.pass(5_000);
    owner = scenario.cluster.ownerOf(ClusterMap.CONTROLLER).orElseThrow();
    List<SimNode> others = scenario.cluster.nodes().stream().filter(node -> node != owner).toList();
    dead = List.of(others.get(0).report().id());
    others.subList(0, 2).forEach(SimNode::cutPower);
    others.get(1).start();
    follower = others.get(2);
  }

  @Test
  void theLossIsRecordedAlthoughAThirdVotersDiskHangs() {
    hangTheFollowersDisk();
    var status = simulation.operator().admin("status", Admin::status);
    scenario.awaitThat(
        "the controller answers a read", () -> status.ended() && status.value().controller() != 0);

    assertThatTheLossIsRecorded();
  }

  @Test
  void itIsIfNoDiskHangs() {
    scenario.pass(10_000);

    assertThatTheLossIsRecorded();
  }

  @Test
  void itIsBesideTheHungDiskIfTheControllerHasNoOwnerToAnswerReads() {
    hangTheFollowersDisk();
    owner.kill();
    owner.start();
    scenario.pass(10_000);
    assertThat(scenario.cluster.ownerOf(ClusterMap.CONTROLLER)).isEmpty();

    assertThatTheLossIsRecorded();
  }

  private void hangTheFollowersDisk() {
    Sickness.HUNG_DISK.afflict(follower, simulation.network());
    scenario.pass(10_000);
    scenario.awaitThat("the status names the dead node", () -> scenario.awaited().equals(dead));
  }

  private Answer declareLost() {
    var order = simulation.operator().admin("lost", admin -> admin.declareLost(dead));
    return simulation.await(order).answer();
  }

  /** The order is repeated, since the one that ends the wait may itself run out of time. */
  private void assertThatTheLossIsRecorded() {
    assertThat(Stream.generate(this::declareLost).limit(4)).contains(Answer.OK);
    assertThat(scenario.cluster.map().nodes())
        .filteredOn(ClusterMap.Node::lost)
        .extracting(ClusterMap.Node::id)
        .isEqualTo(dead);
  }
}
