package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.BooleanSupplier;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.RunSettings;
import org.evbuf.simulator.cluster.SimNode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Faults that hit a group just as it is laid out for a node that has joined. */
class YoungGroupScenarioTest {
  private final Scenario scenario = new Scenario(4, RunSettings.of(1));
  private final int group = scenario.cluster.map().groups().size();

  /** The map has later members when that voter is back, so it can't found the group itself. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aVoterThatMissedTheFoundingStillMakesAMajority(boolean ownerIsRebooted) {
    scenario.cluster.addNodes(1);
    passUntil(() -> scenario.cluster.map().groups().size() > group);
    List<SimNode> founders = record().target().stream().map(this::nodeOf).toList();
    SimNode late = founders.get(1);
    SimNode dead = founders.get(2);
    long deadId = dead.report().id();
    late.cutPower();
    scenario.simulation.insist(
        () -> scenario.simulation.operator().admin("drain", admin -> admin.drain(deadId, true)));
    passUntil(() -> !record().members().learners().isEmpty());

    dead.cutPower();
    late.start();
    scenario.pass(1_000);
    if (ownerIsRebooted) {
      founders.get(0).cutPower();
      founders.get(0).start();
    }
    scenario.pass(15_000);
    assertThat(late.replicas()).noneMatch(replica -> replica.group == group);
    assertThat(late.report().replicas())
        .anyMatch(replica -> replica.group() == group && replica.awaited().contains(deadId));
    assertThat(scenario.awaited()).containsExactly(deadId);

    assertThat(declareLost(deadId)).isEqualTo(Answer.OK);
    scenario.simulation.awaitFullCopies();
  }

  private Answer declareLost(long id) {
    return scenario
        .simulation
        .await(
            scenario.simulation.operator().admin("lost", admin -> admin.declareLost(List.of(id))))
        .answer();
  }

  private ClusterMap.Group record() {
    return scenario.cluster.map().groups().get(group);
  }

  private SimNode nodeOf(long id) {
    return scenario.cluster.nodes().stream()
        .filter(node -> node.report().id() == id)
        .findFirst()
        .orElseThrow();
  }

  /** Looks each millisecond, since a founding is soon durable. */
  private void passUntil(BooleanSupplier done) {
    for (int leftMs = 20_000; !done.getAsBoolean(); leftMs--) {
      assertThat(leftMs).as(scenario.cluster::describe).isPositive();
      scenario.pass(1);
    }
  }
}
