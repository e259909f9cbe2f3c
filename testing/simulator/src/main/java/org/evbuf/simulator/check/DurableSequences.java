package org.evbuf.simulator.check;

import java.util.HashMap;
import java.util.Map;
import org.evbuf.server.peer.Packet;
import org.evbuf.simulator.cluster.Cluster;
import org.evbuf.simulator.world.Host;
import org.evbuf.simulator.world.Network;
import org.evbuf.simulator.world.SimDisk;
import org.evbuf.simulator.world.Violation;

/**
 * Checks that a node never takes part with fewer promises than it has called durable. Its peers
 * usually notice that too, which would hide the fault from the checks on clients' answers.
 */
public final class DurableSequences implements Network.Tap {
  private final Cluster cluster;
  private final Map<Long, Long> highest = new HashMap<>();
  private final Map<Host, Long> boots = new HashMap<>();

  public DurableSequences(Cluster cluster) {
    this.cluster = cluster;
  }

  @Override
  public void onSend(Host from, Host to, Object message) {
    // A node that knows its disk to be damaged has no boot, and only asks to rejoin.
    if (message instanceof Packet packet && packet.from().boot() != 0) {
      Long lastBoot = boots.put(from, packet.from().boot());
      if ((lastBoot == null || lastBoot != packet.from().boot())
          && diskOf(from).takeMayLookOlder()) {
        // That excuses this one start. What it promises from here on binds it again.
        highest.remove(packet.from().id());
      }
      long promised = highest.merge(packet.from().id(), packet.sequence(), Math::max);
      if (packet.sequence() < promised) {
        throw new Violation(
            Violation.Rule.SAVED_ONCE_ACKNOWLEDGED,
            "%s acknowledged sequence %d, and now has only %d",
            from,
            promised,
            packet.sequence());
      }
    }
  }

  private SimDisk diskOf(Host host) {
    return cluster.nodes().stream()
        .filter(node -> node.host() == host)
        .findFirst()
        .orElseThrow()
        .disk();
  }
}
