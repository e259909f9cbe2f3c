package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.NodeReport;
import org.evbuf.protocol.RunSettings;
import org.evbuf.simulator.cluster.SimNode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A machine is restored with its marker, and goes on with a node that was away. The only holder of
 * what was saved since the snapshot returns later.
 */
class MachineSnapshotScenarioTest {
  private static final int EVENTS = 20;

  private Scenario scenario;
  private SimNode holder;
  private List<SimNode> others;

  @ParameterizedTest
  @CsvSource({"3, 0, false", "3, 60, false", "3, 0, true", "3, 60, true", "5, 60, true"})
  void theHolderKeepsItsHistoryAndSaysSo(int nodes, int laterEvents, boolean othersRestart) {
    fork(nodes);
    LongStream.range(EVENTS, EVENTS + laterEvents).forEach(scenario::save);
    scenario.pass(30_000);
    if (othersRestart) {
      others.forEach(SimNode::kill);
      others.forEach(SimNode::start);
    }

    assertThatTheHolderKeepsItsHistory();
    assertThat(scenario.scanAll().answer()).isEqualTo(Answer.NO_MAJORITY);
  }

  @Test
  void theSecondHistoryServesAgainOnceTheHolderIsStopped() {
    fork(5);
    scenario.pass(30_000);
    assertThatTheHolderKeepsItsHistory();

    holder.kill();

    scenario.simulation.insist(
        () -> scenario.readout.put(Scenario.key(EVENTS, 0), Scenario.bytes("a later one")));
  }

  @Test
  void soItDoesAfterManyElections() {
    fork(3);
    for (int round = 0; round < 10; round++) {
      for (int event = 0; event < 10; event++) {
        scenario.save(EVENTS + 10L * round + event);
      }
      others.forEach(SimNode::kill);
      others.forEach(SimNode::start);
    }

    assertThatTheHolderKeepsItsHistory();
  }

  private void fork(int nodes) {
    scenario = new Scenario(nodes, RunSettings.of(1).withRangeWidth(4096));
    scenario.introduceReadout();
    scenario.pass(2_000);
    holder = scenario.ownerOf(0);
    SimNode restored = scenario.followersOf(0).get(0);
    others = scenario.cluster.nodes().stream().filter(node -> node != holder).toList();
    others.stream().filter(node -> node != restored).forEach(SimNode::kill);
    scenario.pass(2_000);
    Runnable restore = restored.snapshot();
    LongStream.range(0, EVENTS).forEach(scenario::save);
    scenario.pass(500);
    holder.kill();
    restored.kill();
    scenario.simulation.checker().onSalvage();
    scenario.cluster.allowTwoHistories();
    restore.run();
    others.forEach(SimNode::start);
  }

  private void assertThatTheHolderKeepsItsHistory() {
    holder.start();
    scenario.pass(20_000);
    assertThat(holder.report().replicas())
        .filteredOn(replica -> replica.group() == scenario.groupOf(0))
        .singleElement()
        .returns(NodeReport.Trust.DIVERGED, NodeReport.Replica::trust)
        .returns((long) EVENTS, NodeReport.Replica::heldEvents);
  }
}
