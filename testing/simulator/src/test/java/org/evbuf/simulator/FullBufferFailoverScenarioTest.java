package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import org.evbuf.client.PutResult;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.RunSettings;
import org.evbuf.simulator.cluster.SimNode;
import org.evbuf.simulator.load.Pending;
import org.junit.jupiter.api.Test;

/** A put that a full buffer has no room for, while its group changes hands. */
class FullBufferFailoverScenarioTest {
  private static final byte[] FRAGMENT = new byte[8_000];

  private final Scenario scenario = new Scenario(3, RunSettings.of(1));
  private long event;

  FullBufferFailoverScenarioTest() {
    for (int second = 0; second < 60; second++) {
      while (scenario.put(event, 0, FRAGMENT) == Answer.SAVED) {
        event++;
      }
      scenario.pass(1_000);
    }
  }

  @Test
  void aPutThatFollowsAFailoverIsRefused() {
    scenario.ownerOf(event).kill();
    scenario.pass(2_000);

    assertThat(scenario.put(event, 0, FRAGMENT)).isEqualTo(Answer.FULL);
  }

  @Test
  void aPutThatMeetsAFailoverIsRefused() {
    SimNode owner = scenario.ownerOf(event);
    owner.host().program().pause();
    Pending<PutResult> put = scenario.readout.put(Scenario.key(event, 0), FRAGMENT);

    assertThat(scenario.simulation.await(put).answer()).isEqualTo(Answer.FULL);
  }
}
