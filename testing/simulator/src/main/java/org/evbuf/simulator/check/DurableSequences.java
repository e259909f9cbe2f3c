package org.evbuf.simulator.check;

import java.util.HashMap;
import java.util.Map;
import org.evbuf.server.peer.Packet;
import org.evbuf.simulator.cluster.Cluster;
import org.evbuf.simulator.world.Host;
import org.evbuf.simulator.world.Network;
import org.evbuf.simulator.world.Violation;

/**
 * Checks that a node never takes part with fewer promises than it has called durable. Its peers
 * usually notice that too, which would hide the fault from the checks on clients' answers.
 */
public final class DurableSequences implements Network.Tap {
  private final Cluster cluster;
  private final Map<Long, Long> highest = new HashMap<>();

  public DurableSequences(Cluster cluster) {
    this.cluster = cluster;
  }

  @Override
  public void onSend(Host from, Host to, Object message) {
    // A node that knows its disk to be damaged has no boot, and only asks to rejoin.
    if (message instanceof Packet packet && packet.from().boot() != 0) {
      long promised = highest.merge(packet.from().id(), packet.sequence(), Math::max);
      if (packet.sequence() < promised && !mayLookOlder(from)) {
        throw new Violation(
            Violation.Rule.SAVED_ONCE_ACKNOWLEDGED,
            "%s acknowledged sequence %d, and now has only %d",
            from,
            promised,
            packet.sequence());
      }
    }
  }

  private boolean mayLookOlder(Host host) {
    return cluster.nodes().stream()
        .anyMatch(node -> node.host() == host && node.disk().mayLookOlder());
  }
}
