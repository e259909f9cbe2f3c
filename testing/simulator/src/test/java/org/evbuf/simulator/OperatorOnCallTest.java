package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import org.evbuf.protocol.RunSettings;
import org.evbuf.server.store.StoreSizes;
import org.evbuf.simulator.world.SimDisk;
import org.junit.jupiter.api.Test;

class OperatorOnCallTest {
  @Test
  void aDiskWithoutSuperblocksCountsAsUnreadable() {
    Scenario scenario = new Scenario(3, RunSettings.of(1));
    SimDisk disk = scenario.ownerOf(0).disk();
    StoreSizes sizes = scenario.cluster.layout().sizes();
    Set<Integer> groups = Set.of(scenario.groupOf(0));
    assertThat(OperatorOnCall.hidesAnyOf(groups, disk, sizes)).isFalse();

    disk.rot(Scenario.bytes("evbuflog"));

    assertThat(OperatorOnCall.hidesAnyOf(groups, disk, sizes)).isTrue();
  }
}
