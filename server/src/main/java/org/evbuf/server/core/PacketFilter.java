package org.evbuf.server.core;

import java.util.List;
import org.evbuf.server.cluster.ControllerClient;
import org.evbuf.server.cluster.NodeLevel;
import org.evbuf.server.cluster.ReturnCheck;
import org.evbuf.server.controller.MapMachine;
import org.evbuf.server.peer.Packet;
import org.evbuf.server.peer.PeerMessage;
import org.evbuf.server.peer.PeerTable;
import org.evbuf.server.peer.Restart;
import org.evbuf.server.peer.RollbackDetector;

/**
 * Decides which packets the node may act on, and learns from them whether its peers have shut it
 * out.
 */
final class PacketFilter {
  private final Packet.Sender self;
  private final MapMachine cachedMap;
  private final PeerTable peers;
  private final RollbackDetector rollbackDetector;
  private final Restart restart;
  private final ControllerClient controllerClient;
  private final ReturnCheck returnCheck;
  private final NodeLevel level;
  private final LineageFence fence;
  private final MessageDispatcher messages;
  private boolean excluded;
  private boolean declaredLost;
  private boolean shutOut;

  PacketFilter(
      Packet.Sender self,
      MapMachine cachedMap,
      PeerTable peers,
      RollbackDetector rollbackDetector,
      Restart restart,
      ControllerClient controllerClient,
      ReturnCheck returnCheck,
      NodeLevel level,
      MessageDispatcher messages) {
    this.self = self;
    this.level = level;
    this.cachedMap = cachedMap;
    this.peers = peers;
    this.rollbackDetector = rollbackDetector;
    this.restart = restart;
    this.controllerClient = controllerClient;
    this.returnCheck = returnCheck;
    fence = new LineageFence(cachedMap, peers, controllerClient, returnCheck);
    this.messages = messages;
  }

  /**
   * Whether its peers will never hear it again: its disk is an older copy, or it was declared lost.
   */
  boolean excluded() {
    return excluded;
  }

  boolean declaredLost() {
    return declaredLost;
  }

  /** Whether a node of a later lineage has declared it lost. */
  boolean shutOut() {
    return shutOut;
  }

  void onPacket(Packet packet) {
    onPacket(packet, false);
  }

  private void onPacket(Packet packet, boolean relayed) {
    long from = packet.from().id();
    long clusterId = cachedMap.map().clusterId();
    boolean foreign = clusterId != 0 && packet.clusterId() != 0 && packet.clusterId() != clusterId;
    if (excluded || foreign || !level.admits(packet)) {
      return;
    }
    if (from == self.id()) {
      packet.messages().stream()
          .filter(
              each -> each instanceof PeerMessage.WhoIs || each instanceof PeerMessage.AskIfCurrent)
          .forEach(question -> messages.onMessage(from, question));
      return;
    }
    if (fence.stops(packet)) {
      if (fence.onStopped(packet)) {
        excluded = true;
        declaredLost = true;
        shutOut = true;
      }
      return;
    }
    if (packet.to() != 0 && packet.to() != self.id()) {
      // Having its address says nothing of that node: it may have moved, or its disk may return.
      if (restart.hasErased(packet.to()) && packet.asksToCompare()) {
        peers.sendNow(
            from, packet.from().address(), false, List.of(new PeerMessage.Gone(packet.to())));
      }
      return;
    }
    if (cachedMap.isLost(from)) {
      peers.sendNow(from, packet.from().address(), false, List.of(new PeerMessage.DeclaredLost()));
      return;
    }
    // These come before the check for a rollback: an untrusted node has no sequence to check, and
    // two nodes that were both rolled back must each still be told.
    for (PeerMessage message : packet.messages()) {
      if (message instanceof PeerMessage.AskToRejoin ask) {
        if (ask.node() == from) {
          rollbackDetector.raise(from, packet.sequence());
        }
        controllerClient.onAskToRejoin(ask);
        return;
      } else if (message instanceof PeerMessage.Gone gone) {
        restart.onGone(gone.node());
        return;
      } else if (message instanceof PeerMessage.ShutOut reminder && reminder.node() == from) {
        // It was meant for the later lineage.
        return;
      } else if (message instanceof PeerMessage.Current answer) {
        returnCheck.onAnswer(answer);
        if (packet.from().boot() == 0) {
          // It is from an untrusted node.
          return;
        }
      }
      declaredLost |= message instanceof PeerMessage.DeclaredLost;
      excluded |= declaredLost;
      excluded |=
          message instanceof PeerMessage.RolledBack verdict && verdict.boot() == self.boot();
    }
    excluded |= peers.recallsLostPromises(packet);
    if (!excluded && peers.hear(packet, relayed)) {
      restart.onHeard(from);
      returnCheck.onHeard(from);
      controllerClient.onHealth(from, packet.health());
      for (PeerMessage message : packet.messages()) {
        if (message instanceof PeerMessage.Relayed carried) {
          peers.onRelayed(carried).ifPresent(inner -> onPacket(inner, true));
        } else {
          messages.onMessage(from, message);
        }
      }
    }
  }
}
