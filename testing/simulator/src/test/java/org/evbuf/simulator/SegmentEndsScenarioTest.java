package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import org.evbuf.protocol.Action;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.RunSettings;
import org.evbuf.server.store.StoreSizes;
import org.evbuf.server.support.CoverageMark;
import org.evbuf.simulator.cluster.Layout;
import org.evbuf.simulator.cluster.SimNode;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A record that doesn't fit closes its segment, and leaves the end unused. */
@Tag("slow")
class SegmentEndsScenarioTest {
  private static final int SEGMENT_BYTES = 256 << 10;
  private static final int SEGMENTS = 40;

  private final Scenario scenario = start();
  private long nextEvent;

  private static Scenario start() {
    Layout usual = Layout.of(3, 1);
    StoreSizes sizes = new StoreSizes(SEGMENT_BYTES, 4, 8 << 10, 8, 4L * SEGMENT_BYTES, 4 << 10);
    Layout layout = new Layout(usual.shape(), 1, SEGMENTS, sizes, usual.indexBytes());
    RunSettings two = RunSettings.of(2);
    RunSettings patient =
        new RunSettings(2, 1, 0, 3_600_000, two.retryWindowMs(), two.quarantineAfter())
            .withRetryWindowGivingWay(true);
    return new Scenario(new Simulation(1, layout, null), patient);
  }

  @ParameterizedTest
  @ValueSource(ints = {20_000, 50_000})
  void smallFragmentsBetweenDeletedGiantsFillAThirdOfTheFile(int smallBytes) {
    for (int held = 0; held < SEGMENTS * SEGMENT_BYTES / 3; held += smallBytes) {
      assertThat(scenario.put(nextEvent++, 0, new byte[smallBytes])).isEqualTo(Answer.SAVED);
      assertThat(scenario.put(nextEvent, 0, new byte[0])).isEqualTo(Answer.SAVED);
      assertThat(scenario.put(nextEvent++, 1, new byte[SEGMENT_BYTES - 10_000]))
          .as("beside %d bytes", held)
          .isEqualTo(Answer.SAVED);
      assertThat(scenario.act(scenario.claimOne(), Action.Kind.DELETE)).isEqualTo(Answer.OK);
    }
  }

  /** Counted as room, they would be copied round and round while puts waited for that room. */
  @ParameterizedTest
  @ValueSource(ints = {90_000, 135_000, 175_000})
  void endsThatCopyingWouldLeaveAgainAreNoRoom(int fragmentBytes) {
    fillWith(fragmentBytes);
    assertThat(scenario.await(scenario.readout.unchecked().busy()).fillPermille())
        .isGreaterThanOrEqualTo(850);
    long copies = copies();
    scenario.pass(30_000);
    assertThat(copies()).isEqualTo(copies);
  }

  @ParameterizedTest
  @ValueSource(ints = {90_000, 135_000, 175_000})
  void norAreTheyAfterARestart(int fragmentBytes) {
    fillWith(fragmentBytes);
    long copies = copies();

    scenario.cluster.nodes().forEach(SimNode::kill);
    scenario.cluster.nodes().forEach(SimNode::start);
    scenario.pass(30_000);

    // A restart closes each node's segment for copies, which may have had room for one more.
    assertThat(copies() - copies).isLessThanOrEqualTo(scenario.cluster.nodes().size());
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/large-fragments-halve-the-room.md",
      withExceptions = AssertionError.class)
  void fragmentsOfJustOverHalfASegmentFillMostOfTheFile() {
    int fragmentBytes = 135_000;
    fillWith(fragmentBytes);
    assertThat((nextEvent - 1) * fragmentBytes).isGreaterThan(SEGMENTS * SEGMENT_BYTES * 6L / 10);
  }

  private void fillWith(int fragmentBytes) {
    while (scenario.put(nextEvent++, 0, new byte[fragmentBytes]) == Answer.SAVED) {
      scenario.pass(100);
    }
    scenario.pass(30_000);
  }

  private long copies() {
    return scenario.simulation.coverage().count(CoverageMark.SURVIVOR_COPIED);
  }
}
