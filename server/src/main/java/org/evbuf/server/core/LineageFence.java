package org.evbuf.server.core;

import java.util.List;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Lineage;
import org.evbuf.server.cluster.ControllerClient;
import org.evbuf.server.cluster.ReturnCheck;
import org.evbuf.server.controller.MapMachine;
import org.evbuf.server.peer.Packet;
import org.evbuf.server.peer.PeerMessage;
import org.evbuf.server.peer.PeerTable;

/**
 * Keeps the nodes of two {@linkplain Lineage lineages} apart. The later side decides: it gives a
 * survivor its map, and tells any other node that it is shut out. Nothing else crosses.
 */
final class LineageFence {
  private final MapMachine cachedMap;
  private final PeerTable peers;
  private final ControllerClient controller;
  private final ReturnCheck returnCheck;

  LineageFence(
      MapMachine cachedMap, PeerTable peers, ControllerClient controller, ReturnCheck returnCheck) {
    this.cachedMap = cachedMap;
    this.peers = peers;
    this.controller = controller;
    this.returnCheck = returnCheck;
  }

  /** A damaged disk may have lost its map, so a member may ask to rejoin without a lineage. */
  boolean stops(Packet packet) {
    ClusterMap map = cachedMap.map();
    return packet.lineage() != map.lineage().id()
        && packet.clusterId() != 0
        && map.clusterId() != 0
        && !(packet.lineage() < map.lineage().id()
            && isMember(packet.from().id())
            && packet.messages().stream().anyMatch(LineageFence::isOfUntrustedDisk));
  }

  private static boolean isOfUntrustedDisk(PeerMessage message) {
    return message instanceof PeerMessage.AskToRejoin || message instanceof PeerMessage.Gone;
  }

  private boolean isMember(long node) {
    return cachedMap.hasNode(node) && !cachedMap.isLost(node);
  }

  /** Answers a packet that it {@link #stops}, and says whether that shuts this node out. */
  boolean onStopped(Packet packet) {
    if (packet.lineage() > cachedMap.map().lineage().id()) {
      return onLater(packet);
    }
    onEarlier(packet);
    return false;
  }

  private boolean onLater(Packet packet) {
    if (packet.to() == peers.selfId()) {
      for (PeerMessage message : packet.messages()) {
        if (message instanceof PeerMessage.DeclaredLost) {
          return true;
        } else if (message instanceof PeerMessage.MapCopy copy) {
          cachedMap.adopt(ClusterMap.CODEC.decode(copy.encoded()));
          return false;
        }
      }
    }
    returnCheck.onLaterLineage();
    answer(packet, false, List.of());
    return false;
  }

  private void onEarlier(Packet packet) {
    Packet.Sender from = packet.from();
    if (isMember(from.id())
        && cachedMap.map().lineage().continues(packet.lineage(), packet.health().mapVersion())) {
      if (peers.canSendBulk(from.id())) {
        answer(packet, true, List.of(new PeerMessage.MapCopy(cachedMap.encoded())));
      }
      return;
    }
    if (isMember(from.id()) && peers.live(from.id())) {
      // It speaks in this lineage too, so the packet was only held up on its way.
      return;
    }
    answer(packet, false, List.of(new PeerMessage.DeclaredLost()));
    if (!cachedMap.isLost(from.id())) {
      controller.tell(new PeerMessage.ShutOut(from.id(), from.address()));
    }
  }

  private void answer(Packet packet, boolean bulk, List<PeerMessage> messages) {
    peers.sendNow(packet.from().id(), packet.from().address(), bulk, messages);
  }
}
