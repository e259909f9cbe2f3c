package org.evbuf.server.peer;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.LongToIntFunction;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Fitness;
import org.evbuf.protocol.Membership;
import org.evbuf.protocol.NodeDecision;
import org.evbuf.protocol.Reply;
import org.evbuf.server.controller.MapMachine;
import org.evbuf.server.scheduler.TransitDelay;
import org.evbuf.server.store.LogWriter;
import org.evbuf.server.support.RoomForRuns;

/**
 * The other nodes: where they are, what they last said of themselves, and what is waiting to go to
 * them.
 */
public final class PeerTable {

  public static final long PING_MS = 500;
  public static final long LIVE_MS = 2 * PING_MS;

  /** A living node that is asked, or that shares a group, has been heard after so long. */
  public static final long LISTEN_MS = 2 * LIVE_MS;

  /** Several heartbeats, and less than it takes an owner to suspect a follower. */
  private static final long QUIET_MS = 300;

  private static final long FORGET_MS = 120_000;

  public final ShareGossip shares = new ShareGossip();
  public final FailureGossip failures = new FailureGossip();
  public final LinkMonitor links;

  private final Packet.Sender self;
  private final RollbackDetector rollbackDetector;
  private final PeerLinks routes;
  final PeerDetours detours;
  private final LogWriter log;
  private final MapMachine map;
  private final LongSupplier clockMs;

  private final Long2ObjectMap<Peer> peers = new Long2ObjectLinkedOpenHashMap<>();
  private final Set<Peer> waiting = new LinkedHashSet<>();
  private NodeHealth health = NodeHealth.UNKNOWN;
  private RoomForRuns roomForRuns = RoomForRuns.ENOUGH;
  private int hopsToController = Packet.Work.NO_WAY;

  public PeerTable(
      Packet.Sender self,
      RollbackDetector rollbackDetector,
      PeerLinks routes,
      LogWriter log,
      MapMachine map,
      LongSupplier clockMs,
      LongToIntFunction backlogMs,
      Consumer<NodeDecision> decisions) {
    this.self = self;
    this.rollbackDetector = rollbackDetector;

    this.routes = routes;
    this.log = log;
    this.map = map;
    this.clockMs = clockMs;
    links = new LinkMonitor(this, routes, clockMs, backlogMs, decisions);
    detours = new PeerDetours(self.id(), links::ranMs);
    routes.tellArrivalsTo(links::onDataArriving);
  }

  public long selfId() {
    return self.id();
  }

  /** See {@link LogWriter#level}. */
  public int level() {
    return log.level();
  }

  public void setOwnHealth(NodeHealth own) {
    health = own;
  }

  public void setRoomForRuns(RoomForRuns room) {
    roomForRuns = room;
  }

  public void setHopsToController(int hops) {
    hopsToController = hops;
  }

  public int hopsToController(long node) {
    return peerOf(node).work.hopsToController();
  }

  /** The worst of this node's, and that of each working one that it hears. */
  public RoomForRuns leastRoomForRuns() {
    return peers.values().stream()
        .filter(peer -> heardWithin(peer.id, LinkMonitor.RESET_MS) && !sick(peer.id))
        .map(peer -> peer.work.roomForRuns())
        .reduce(roomForRuns, RoomForRuns::worst);
  }

  /**
   * Whether the sender has heard this very process call more durable than it has synced. Its
   * machine has then been put back to a snapshot of its memory.
   */
  public boolean recallsLostPromises(Packet packet) {
    return packet.yourBoot() == self.boot() && packet.yourSequence() > log.durableSequence();
  }

  /** Notes a packet, and says whether its messages may be acted on. */
  public boolean hear(Packet packet, boolean relayed) {
    Packet.Sender from = packet.from();
    boolean restarted = rollbackDetector.bootOf(from.id()) != from.boot();
    if (!rollbackDetector.accept(from, packet.sequence())) {
      sendNow(from.id(), from.address(), false, List.of(new PeerMessage.RolledBack(from.boot())));
      return false;
    }
    Peer peer = peerOf(from.id());
    if (!relayed) {
      detours.onDirect(peer.id, packet.work().onDataLink());
    }
    peer.address = from.address();
    peer.heardMs = clockMs.getAsLong();
    if (packet.to() == self.id()) {
      peer.link(packet.work().onDataLink()).received++;
      peer.control.onReceipt(packet.work().controlPackets());
      peer.data.onReceipt(packet.work().dataPackets());
    }
    if (restarted) {
      peer.transit = new TransitDelay();
      peer.newestDataMs = Long.MIN_VALUE;
      peer.work = Packet.Work.NONE;
    }
    int unreadMs = relayed || !packet.work().onDataLink() ? 0 : links.unreadMs(peer);
    peer.note(packet, packet.to() == self.id(), packet.yourBoot() == self.boot(), unreadMs);
    links.onHeard(peer, packet.work().onDataLink());
    peer.vouched |= packet.yourBoot() == self.boot();
    if (restarted || packet.yourBoot() != self.boot()) {
      waiting.add(peer);
    }
    return true;
  }

  /** Passes it on, or gives its packet if that is for this node and may be heard. */
  public Optional<Packet> onRelayed(PeerMessage.Relayed relayed) {
    long to = relayed.to();
    if (to == self.id()) {
      return detours.onRelayed(relayed)
          ? Optional.of(Packet.CODEC.decode(relayed.packet()))
          : Optional.empty();
    }
    if (live(to) && detours.via(to) == 0 && (!relayed.bulk() || canSendBulk(to))) {
      sendNow(to, addressOf(to), relayed.bulk(), List.of(relayed));
    }
    return Optional.empty();
  }

  /** Call it with {@link #keepInTouch}, for the groups that this node holds. */
  public void planDetours(Collection<Membership> groups) {
    detours.plan(groups, node -> live(node) && !sick(node));
  }

  public Fitness ownFitness() {
    return fitnessOf(self.id());
  }

  /** The verdict on a node, as seen from this one. */
  public Fitness fitnessOf(long node) {
    if (node == self.id()) {
      return health.load().fitness();
    }
    return peerOf(node).fitness().atBest(live(node) ? Fitness.Reason.NONE : Fitness.Reason.SILENT);
  }

  public boolean live(long node) {
    return heardWithin(node, patienceMs(node));
  }

  /** How long the node may be silent, or take over an answer. */
  public long patienceMs(long node) {
    return LIVE_MS * Pace.of(peerOf(node).health);
  }

  /** Whether it is down for another reason than silence. What it says is then out of date. */
  public boolean sick(long node) {
    return (node == self.id() ? ownFitness() : peerOf(node).fitness()).down();
  }

  /** An older map has an older target, and may not know a voter at all. */
  public boolean anyHasNewerMap(List<Long> nodes) {
    return anyHasMapAfter(map.map().version(), nodes);
  }

  public boolean anyHasMapAfter(long version, List<Long> nodes) {
    return nodes.stream().anyMatch(node -> healthOf(node).mapVersion() > version);
  }

  /** Whether a fetch from the node is unlikely to be answered, though the node may be heard. */
  public boolean givesNoPayloads(long node) {
    return sick(node) || peerOf(node).missesUs;
  }

  /** Whether it may have failed, though it still counts as live. */
  public boolean quiet(long node) {
    return !heardWithin(node, QUIET_MS);
  }

  public boolean heardWithin(long node, long ms) {
    return clockMs.getAsLong() - peerOf(node).heardMs < ms;
  }

  /** The nodes that it has heard from and not yet forgotten, if they have joined a cluster. */
  public List<Reply.Contact> contacts() {
    long nowMs = clockMs.getAsLong();
    return peers.values().stream()
        .filter(peer -> nowMs - peer.heardMs < FORGET_MS && peer.health.mapVersion() > 0)
        .map(peer -> new Reply.Contact(peer.id, peer.address, nowMs - peer.heardMs))
        .toList();
  }

  public NodeHealth healthOf(long node) {
    return node == self.id() ? health : live(node) ? peerOf(node).health : NodeHealth.UNKNOWN;
  }

  /** How long the node's latest packet was held up on its way. */
  public int transitMsOf(long node) {
    return peerOf(node).transitMs;
  }

  /** The credit that a node gave when it was last heard, however long ago; 0 if it never was. */
  public long lastCreditOf(long node) {
    NodeHealth last = node == self.id() ? health : peerOf(node).health;
    return last.creditBytes() == Long.MAX_VALUE ? 0 : last.creditBytes();
  }

  /** The node's address, or empty if it is unknown. */
  public String addressOf(long node) {
    return node == 0 ? "" : node == self.id() ? self.address() : addressOf(peerOf(node));
  }

  private String addressOf(Peer peer) {
    if (peer.address.isEmpty()) {
      map.map().node(peer.id).ifPresent(node -> peer.address = node.address());
    }
    return peer.address;
  }

  /** Takes a silent node's address from the map, which may be newer than its last packet. */
  public void onNewMap() {
    long nowMs = clockMs.getAsLong();
    for (ClusterMap.Node node : map.map().nodes()) {
      Peer peer = peers.get(node.id());
      if (peer != null && nowMs - peer.heardMs > LinkMonitor.RESET_MS) {
        peer.address = node.address();
      }
    }
  }

  /** Queues a small message, to share a packet with the turn's others. */
  public void send(long to, PeerMessage message) {
    Peer peer = peerOf(to);
    peer.outbox.add(message);
    waiting.add(peer);
  }

  /** Sends a large message. Its buffers are free again on return. */
  public void sendBulk(long to, PeerMessage message) {
    sendNow(to, addressOf(to), true, List.of(message));
  }

  public boolean canSendBulk(long to) {
    String address = addressOf(isDataDetoured(to) ? detours.via(to) : to);
    return !address.isEmpty() && routes.canSendBulk(address);
  }

  private boolean isDataDetoured(long to) {
    return detours.via(to) != 0 && detours.isMissedBy(to);
  }

  public void sendNow(long to, String address, boolean bulk, List<PeerMessage> messages) {
    if (!address.isEmpty()) {
      Peer peer = peerOf(to);
      peer.link(bulk).onSent(clockMs.getAsLong());
      peer.dataSentMs = bulk ? clockMs.getAsLong() : peer.dataSentMs;
      Packet packet = packetFor(peer, bulk, messages);
      long via = bulk && !isDataDetoured(to) ? 0 : detours.via(to);
      if (via != 0) {
        PeerMessage relayed =
            new PeerMessage.Relayed(
                self.id(), to, bulk, detours.misses(to), live(to), Packet.CODEC.encode(packet));
        sendNow(via, addressOf(via), bulk, List.of(relayed));
      }
      if (via == 0 || !bulk) {
        routes.send(address, bulk, packet);
      } else if (clockMs.getAsLong() - peer.directProbeMs >= LinkMonitor.PROBE_MS) {
        // Only this shows when the detour can end.
        peer.directProbeMs = clockMs.getAsLong();
        routes.send(address, true, packet.with(LinkMonitor.LARGE_PROBE));
      }
    }
  }

  private Packet packetFor(Peer peer, boolean bulk, List<PeerMessage> messages) {
    long to = peer.id;
    return new Packet(
        log.level(),
        self,
        map.map().clusterId(),
        map.map().lineage().id(),
        to,
        log.durableSequence(),
        rollbackDetector.bootOf(to),
        rollbackDetector.sequenceOf(to),
        health,
        new Packet.Work(
            bulk,
            peer.control.received,
            peer.data.received,
            peer.data.stalled(),
            new Packet.Timing(
                clockMs.getAsLong(), peer.wayMs, peer.dataTransitMs, peer.meter.bytesPerS()),
            links.wantsLargeProbes(),
            roomForRuns,
            hopsToController),
        messages);
  }

  /** Sends each a packet in this turn, and so this node's health. */
  public void greet(Collection<Long> nodes) {
    nodes.forEach(node -> waiting.add(peerOf(node)));
  }

  /** Pings all that it has heard. What it sends by address alone confirms none of their packets. */
  public void pingAll() {
    long nowMs = clockMs.getAsLong();
    peers.values().stream()
        .filter(peer -> live(peer.id) && nowMs - peer.sentMs >= PING_MS)
        .forEach(waiting::add);
  }

  /** Keeps in touch with the nodes that share a group with this one. */
  public void keepInTouch(Set<Long> neighbours) {
    long nowMs = clockMs.getAsLong();
    for (long node : neighbours) {
      Peer peer = peerOf(node);
      if (nowMs - peer.sentMs >= PING_MS || !peer.vouched) {
        waiting.add(peer);
      }
    }
    links.tick(neighbours);
    peers
        .values()
        .removeIf(
            peer ->
                nowMs - Math.max(peer.heardMs, peer.sentMs) > FORGET_MS && !waiting.contains(peer));
    routes.closeUnused();
  }

  /** The nodes whose links have broken since the last call. */
  public List<Long> takeLost() {
    List<String> addresses = routes.takeBroken();
    return addresses.isEmpty()
        ? List.of()
        : peers.values().stream()
            .filter(peer -> addresses.contains(peer.address))
            .map(peer -> peer.id)
            .toList();
  }

  public void flush() {
    for (Peer peer : waiting) {
      sendNow(peer.id, addressOf(peer), false, peer.outbox);
      peer.outbox.clear();
      peer.sentMs = clockMs.getAsLong();
    }
    waiting.clear();
    routes.flush();
  }

  Collection<Peer> all() {
    return peers.values();
  }

  Peer peerOf(long node) {
    return peers.computeIfAbsent(node, Peer::new);
  }
}
