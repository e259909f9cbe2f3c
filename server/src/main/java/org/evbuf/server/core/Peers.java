package org.evbuf.server.core;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.net.Link;
import org.evbuf.server.controller.MapMachine;
import org.evbuf.server.store.LogWriter;

/**
 * The other nodes: where they are, what they last said of themselves, and what is waiting to go to
 * them.
 */
final class Peers {
  private static final long PING_MS = 500;
  private static final long LIVE_MS = 1000;

  /** After this much silence the links are dialled afresh, rather than wait out TCP's back-off. */
  private static final long RESET_MS = 2000;

  private static final long FORGET_MS = 120_000;
  private static final long MAX_BULK_BYTES = 12 << 20;

  /** Past this much on all links, only those that are nearly idle get more bulk data. */
  private static final long MAX_TOTAL_BYTES = 96 << 20;

  private static final long IDLE_BULK_BYTES = 1 << 20;

  private static final class Peer {
    final long id;
    final List<PeerMessage> outbox = new ArrayList<>();
    String address = "";
    Vitals vitals = Vitals.UNKNOWN;
    long heardMs = Long.MIN_VALUE / 2;
    long sentMs;
    long resetMs;

    /** It has seen this boot, and found no fault with its disk. */
    boolean vouched;

    Peer(long id) {
      this.id = id;
    }
  }

  final Packet.Sender self;
  final Witnesses witnesses;
  final Restart restart;
  final Patience patience = new Patience();
  private final Routes routes;
  private final LogWriter log;
  private final MapMachine map;
  private final LongSupplier clockMs;
  private final Long2ObjectMap<Peer> peers = new Long2ObjectLinkedOpenHashMap<>();
  private final Set<Peer> waiting = new LinkedHashSet<>();
  private Vitals vitals = Vitals.UNKNOWN;

  Peers(
      Packet.Sender self,
      Witnesses witnesses,
      Restart restart,
      Routes routes,
      LogWriter log,
      MapMachine map,
      LongSupplier clockMs) {
    this.self = self;
    this.witnesses = witnesses;
    this.restart = restart;
    this.routes = routes;
    this.log = log;
    this.map = map;
    this.clockMs = clockMs;
  }

  void setOwnVitals(Vitals own) {
    vitals = own;
  }

  /** Notes a packet, and says whether its messages may be acted on. */
  boolean hear(Packet packet) {
    Packet.Sender from = packet.from();
    boolean restarted = witnesses.bootOf(from.id()) != from.boot();
    if (!witnesses.accept(from, packet.mark())) {
      sendNow(from.id(), from.address(), false, List.of(new PeerMessage.RolledBack(from.boot())));
      return false;
    }
    Peer peer = peerOf(from.id());
    peer.address = from.address();
    peer.heardMs = clockMs.getAsLong();
    peer.vitals = packet.vitals();
    peer.vouched |= packet.yourBoot() == self.boot();
    if (restarted || packet.yourBoot() != self.boot()) {
      waiting.add(peer);
    }
    return true;
  }

  boolean live(long node) {
    return heardWithin(node, LIVE_MS);
  }

  boolean heardWithin(long node, long ms) {
    return clockMs.getAsLong() - peerOf(node).heardMs < ms;
  }

  Vitals vitalsOf(long node) {
    return node == self.id() ? vitals : live(node) ? peerOf(node).vitals : Vitals.UNKNOWN;
  }

  /** The node's address, or empty if it is unknown. */
  String addressOf(long node) {
    return node == 0 ? "" : node == self.id() ? self.address() : addressOf(peerOf(node));
  }

  private String addressOf(Peer peer) {
    if (peer.address.isEmpty()) {
      map.map().node(peer.id).ifPresent(node -> peer.address = node.address());
    }
    return peer.address;
  }

  /** The map knows better than an old packet where a silent node is. */
  void onNewMap() {
    long nowMs = clockMs.getAsLong();
    for (ClusterMap.Node node : map.map().nodes()) {
      Peer peer = peers.get(node.id());
      if (peer != null && nowMs - peer.heardMs > RESET_MS) {
        peer.address = node.address();
      }
    }
  }

  /** Queues a small message, to share a packet with the turn's others. */
  void send(long to, PeerMessage message) {
    Peer peer = peerOf(to);
    peer.outbox.add(message);
    waiting.add(peer);
  }

  /** Sends a large message. Its buffers are free again on return. */
  void sendBulk(long to, PeerMessage message) {
    sendNow(to, addressOf(to), true, List.of(message));
  }

  boolean canSendBulk(long to) {
    String address = addressOf(to);
    Link link = address.isEmpty() ? null : routes.open(address, true);
    return link != null
        && (link.queuedBytes() < IDLE_BULK_BYTES
            || (link.queuedBytes() < MAX_BULK_BYTES && routes.queuedBytes() < MAX_TOTAL_BYTES));
  }

  void sendNow(long to, String address, boolean bulk, List<PeerMessage> messages) {
    if (!address.isEmpty()) {
      routes.send(
          address,
          bulk,
          new Packet(
              self,
              map.map().clusterId(),
              to,
              log.durableMark(),
              witnesses.bootOf(to),
              vitals,
              messages));
    }
  }

  /** Keeps in touch with the nodes that share a group with this one. */
  void keepInTouch(Set<Long> neighbours) {
    long nowMs = clockMs.getAsLong();
    for (long node : neighbours) {
      Peer peer = peerOf(node);
      if (nowMs - peer.sentMs >= PING_MS || !peer.vouched) {
        waiting.add(peer);
      }
      resetIfSilent(node);
      if (live(node)) {
        // A failover must not wait for a connection.
        routes.open(peer.address, true);
      }
    }
    peers
        .values()
        .removeIf(
            peer ->
                nowMs - Math.max(peer.heardMs, peer.sentMs) > FORGET_MS && !waiting.contains(peer));
    routes.closeUnused();
  }

  void resetIfSilent(long node) {
    Peer peer = peerOf(node);
    long nowMs = clockMs.getAsLong();
    peer.resetMs = peer.resetMs == 0 ? nowMs : peer.resetMs;
    if (nowMs - Math.max(peer.heardMs, peer.resetMs) > RESET_MS) {
      peer.resetMs = nowMs + RESET_MS;
      // Another identity may have taken over the address, and its links are in use.
      if (peers.values().stream()
          .noneMatch(
              other -> other.address.equals(peer.address) && nowMs - other.heardMs < LIVE_MS)) {
        routes.reset(peer.address);
      }
    }
  }

  /** The nodes whose links have broken since the last call. */
  List<Long> takeLost() {
    List<String> addresses = routes.takeBroken();
    return addresses.isEmpty()
        ? List.of()
        : peers.values().stream()
            .filter(peer -> addresses.contains(peer.address))
            .map(peer -> peer.id)
            .toList();
  }

  void flush() {
    for (Peer peer : waiting) {
      sendNow(peer.id, addressOf(peer), false, peer.outbox);
      peer.outbox.clear();
      peer.sentMs = clockMs.getAsLong();
    }
    waiting.clear();
    routes.flush();
  }

  private Peer peerOf(long node) {
    return peers.computeIfAbsent(node, Peer::new);
  }
}
