package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.evbuf.client.ClusterStatus;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.SalvageState;
import org.evbuf.server.events.StoredEvents;
import org.evbuf.server.inspect.StoredGroups;
import org.evbuf.simulator.check.Key;
import org.evbuf.simulator.cluster.SimNode;

/** What an operator does about nodes that missed a salvage of the controller. */
final class ShutOutNodes {
  private ShutOutNodes() {}

  /** Each must run, and be named by the status. Returns what their dumps have. */
  static Map<Key, byte[]> dumpAndEmpty(Scenario scenario, List<SimNode> nodes) {
    assertAreNamed(scenario, nodes);
    Map<Key, byte[]> dumped = new HashMap<>();
    for (SimNode node : nodes) {
      node.kill();
      dumped.putAll(dump(scenario, node));
      node.disk().wipe();
      node.start();
    }
    return dumped;
  }

  static void assertAreNamed(Scenario scenario, List<SimNode> nodes) {
    scenario.pass(10_000);
    ClusterStatus status =
        scenario.await(scenario.simulation.newClient(Role.OPERATOR).unchecked().admin().status());
    assertThat(status.unheard())
        .filteredOn(unheard -> unheard.reason().contains(SalvageState.DISK_KEPT))
        .map(ClusterStatus.Unheard::address)
        .containsAll(nodes.stream().map(node -> node.host().address()).toList());
  }

  /** The intact fragments on a stopped node's disk. */
  static Map<Key, byte[]> dump(Scenario scenario, SimNode node) {
    StoredGroups stored = new StoredGroups(node.disk(), scenario.cluster.layout().sizes());
    Map<Key, byte[]> fragments = new HashMap<>();
    for (int group : stored.groups()) {
      for (StoredEvents events : stored.read(group).events().stream().toList()) {
        for (StoredEvents.Held event : events.held()) {
          for (int subdetector : event.saved()) {
            Key key = new Key(event.grant().run(), event.grant().event(), subdetector);
            if (events.hasIntact(key.run(), key.event(), subdetector)) {
              fragments.put(key, event.read(subdetector).value());
            }
          }
        }
      }
    }
    return fragments;
  }
}
