package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.NodeReport;
import org.evbuf.protocol.RunSettings;
import org.evbuf.simulator.cluster.SimNode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a replica reports as complete, by which an operator restarts the next server. */
class CompleteCopyScenarioTest {
  /** More than all the later fragments together, which have one byte each. */
  private static final int FIRST_BYTES = 10_000;

  private final Scenario scenario = new Scenario(3, RunSettings.of(1).withRangeWidth(4096));
  private final List<SimNode> nodes = scenario.cluster.nodes();

  /** The delays put the fetch at each point between two checkpoints. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1_000, 2_000, 3_000, 4_000})
  void underLoadItSurvivesAPowerCut(int delayMs) {
    long event = 0;
    for (int ms = 0; ms < 5_000 + delayMs; ms += 50) {
      putAndPass(event++);
    }
    assertThat(scenario.put(event++, 0, new byte[FIRST_BYTES])).isEqualTo(Answer.SAVED);
    long index = copyOn(scenario.ownerOf(0)).lastIndex();

    for (int ms = 0; !allAreCompleteThrough(index); ms += 50) {
      assertThat(ms).isLessThan(12_000);
      putAndPass(event++);
    }

    nodes.forEach(SimNode::cutPower);
    for (SimNode alone : nodes) {
      alone.start();
      scenario.pass(1_000);
      assertThat(copyOn(alone).storedBytes()).isGreaterThanOrEqualTo(FIRST_BYTES);
      alone.cutPower();
    }
  }

  /** A follower lacks nothing while it has yet to hear that its last entry is committed. */
  @ParameterizedTest
  @ValueSource(ints = {0, 7, 19, 31, 43})
  void anEntryThatIsNotYetAppliedDoesNotCount(int delayMs) {
    scenario.pass(10_000 + delayMs);
    assertThat(scenario.put(0, 0, new byte[FIRST_BYTES])).isEqualTo(Answer.SAVED);
    long index = copyOn(scenario.ownerOf(0)).lastIndex();

    scenario.passUntil(() -> allAreCompleteThrough(index));

    assertThat(nodes).allMatch(node -> copyOn(node).storedBytes() == FIRST_BYTES);
  }

  private void putAndPass(long event) {
    assertThat(scenario.put(event, 0, new byte[1])).isEqualTo(Answer.SAVED);
    scenario.pass(50);
  }

  private boolean allAreCompleteThrough(long index) {
    return nodes.stream().filter(node -> copyOn(node).completeThrough() >= index).count()
        == nodes.size();
  }

  private NodeReport.Replica copyOn(SimNode node) {
    return node.report().replicas().stream()
        .filter(replica -> replica.group() == scenario.groupOf(0))
        .findFirst()
        .orElseThrow();
  }
}
