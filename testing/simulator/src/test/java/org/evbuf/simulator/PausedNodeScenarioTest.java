package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import org.evbuf.protocol.RunSettings;
import org.evbuf.simulator.world.Host;
import org.junit.jupiter.api.Test;

class PausedNodeScenarioTest {
  @Test
  void aNodesOwnPauseIsNotItsPeersSilence() {
    Scenario scenario = new Scenario(3, RunSettings.of(1));
    scenario.pass(5_000);
    Host host = scenario.followersOf(0).get(0).host();
    int dials = host.dials();

    // A real node's timers may run before it has read what came meanwhile.
    Runnable mend = scenario.simulation.network().cut((from, to) -> to == host);
    host.program().pause();
    scenario.pass(2_500);
    host.program().resume();
    scenario.pass(200);
    mend.run();

    assertThat(host.dials()).isEqualTo(dials);
  }
}
