package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.evbuf.client.Claim;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.RunSettings;
import org.evbuf.simulator.cluster.Cluster;
import org.evbuf.simulator.cluster.SimNode;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Lost copies take the room that the farm frees, before new events do. */
@Tag("slow")
class FullRepairScenarioTest {
  private static final int FRAGMENT_BYTES = 8_000;

  private final Scenario scenario = new Scenario(6, RunSettings.of(1).withRangeWidth(1));
  private final Cluster cluster = scenario.cluster;
  private long nextEvent;

  @Test
  void aFullBufferWithASlowFarmSurvivesTwoDeathsInARow() {
    fill();
    cluster.nodes().get(5).cutPower();
    keepFullUnderASlowFarm();
    assertThat(cluster.degradedGroups()).as(cluster::describe).isEmpty();

    cluster.nodes().get(4).cutPower();
    scenario.drain();
  }

  @Test
  void aDrainGoesOnInAFullBuffer() {
    fill();
    SimNode leaving = cluster.nodes().get(5);
    long id = leaving.report().id();
    scenario.simulation.insist(
        () -> scenario.simulation.operator().admin("drain", admin -> admin.drain(id, true)));
    keepFullUnderASlowFarm();
    assertThat(leaving.report().replicas()).isEmpty();
  }

  /**
   * The farm finishes about as many events as the buffer holds, and readouts offer more at once.
   */
  private void keepFullUnderASlowFarm() {
    for (int round = 0; round < 120; round++) {
      finishAFew();
      fill();
      scenario.pass(500);
    }
  }

  /** Puts until every group has had the chance to refuse. */
  private void fill() {
    for (int refused = 0; refused < 12; ) {
      refused =
          scenario.put(nextEvent++, 0, new byte[FRAGMENT_BYTES]) == Answer.SAVED ? 0 : refused + 1;
    }
  }

  private void finishAFew() {
    for (Claim claim :
        scenario.claim(
            Scenario.options(Queue.READY).withMax(3).withLease(Duration.ofSeconds(30)))) {
      assertThat(scenario.act(claim, Action.Kind.DELETE)).isEqualTo(Answer.OK);
    }
  }
}
