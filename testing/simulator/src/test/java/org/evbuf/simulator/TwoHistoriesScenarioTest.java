package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.NodeReport;
import org.evbuf.protocol.RunSettings;
import org.evbuf.simulator.cluster.SimNode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * An owner's machine is resumed from a snapshot of its memory. Two simulations with one seed are
 * the same up to the snapshot. In the first the owner goes on with the holder, and in the second
 * with the other follower. The holder's disk is then carried into the second.
 */
class TwoHistoriesScenarioTest {
  private static final class World {
    final Scenario scenario;
    final SimNode holder;
    final SimNode other;

    World(int nodes) {
      scenario = new Scenario(nodes, RunSettings.of(1).withRangeWidth(4096));
      scenario.introduceReadout();
      scenario.pass(2_000);
      holder = scenario.followersOf(0).get(0);
      other = scenario.followersOf(0).get(1);
    }

    void save(int events, String value) {
      for (int event = 0; event < events; event++) {
        assertThat(scenario.put(event, 0, Scenario.bytes(value))).isEqualTo(Answer.SAVED);
      }
    }

    /** Its peers only notice by its silence. */
    void vanish(SimNode node) {
      scenario.simulation.network().isolate(List.of(node.host()));
    }

    /** Only what the last checkpoint left over remains of the logs. */
    void restartAllBut(SimNode absent) {
      scenario.pass(6_000);
      List<SimNode> nodes = scenario.cluster.upNodes().stream().filter(n -> n != absent).toList();
      nodes.forEach(SimNode::kill);
      nodes.forEach(SimNode::start);
      scenario.pass(3_000);
    }

    NodeReport.Replica copyOn(SimNode node) {
      return node.report().replicas().stream()
          .filter(replica -> replica.group() == scenario.groupOf(0))
          .findFirst()
          .orElseThrow();
    }
  }

  private World first;
  private World second;

  /** Neither history has an election before its puts, so both are of one term. */
  @ParameterizedTest
  @CsvSource({
    "3, 1, 0, false", "3, 1, 1, false", "3, 20, 1, false", "3, 1, 20, false",
    "3, 1, 20, true", "3, 20, 1, true", "3, 20, 600, true", "5, 1, 20, true"
  })
  void theOwnerResumesInItsTerm(int nodes, int lost, int later, boolean restart) {
    first = new World(nodes);
    first.vanish(first.other);
    first.save(lost, "first");
    first.scenario.pass(500);

    second = new World(nodes);
    second.holder.kill();
    second.save(later, "second");
    second.scenario.pass(nodes > 3 ? 30_000 : 0);
    if (restart) {
      second.restartAllBut(second.holder);
    }

    assertThatTheHolderKeeps(lost);
  }

  @ParameterizedTest
  @CsvSource({"1, 20", "20, 1"})
  void bothHistoriesElectAnOwnerInTheSameTerm(int lost, int later) {
    first = new World(3);
    first.other.kill();
    first.restartAllBut(first.other);
    first.save(lost, "first");
    first.scenario.pass(500);

    second = new World(3);
    second.holder.kill();
    second.restartAllBut(second.holder);
    second.save(later, "second");
    second.restartAllBut(second.holder);

    assertThatTheHolderKeeps(lost);
  }

  /** Nothing happens to the second history at the fork. */
  @Test
  void theHolderWasAwayAtTheSnapshot() {
    first = new World(3);
    first.holder.kill();
    first.scenario.pass(3_000);
    first.other.kill();
    first.holder.start();
    first.scenario.pass(2_000);
    first.save(1, "first");
    first.scenario.pass(500);

    second = new World(3);
    second.holder.kill();
    second.scenario.pass(3_000);
    second.save(20, "second");
    second.restartAllBut(second.holder);

    assertThatTheHolderKeeps(1);
  }

  @Test
  void theHolderNeverLearntOfItsLastCommit() {
    first = new World(3);
    first.vanish(first.other);
    first.save(1, "first");

    second = new World(3);
    second.holder.kill();
    second.restartAllBut(second.holder);

    assertThatTheHolderKeeps(1);
  }

  private void assertThatTheHolderKeeps(long events) {
    first.holder.kill();
    second.scenario.simulation.checker().onSalvage();
    second.scenario.cluster.allowTwoHistories();
    second.holder.restore(first.holder.disk().backUp());

    second.holder.start();
    second.scenario.pass(20_000);

    assertThat(second.copyOn(second.holder))
        .returns(NodeReport.Trust.DIVERGED, NodeReport.Replica::trust)
        .returns(events, NodeReport.Replica::heldEvents);
    assertThat(second.scenario.scanAll().answer()).isEqualTo(Answer.NO_MAJORITY);
  }
}
