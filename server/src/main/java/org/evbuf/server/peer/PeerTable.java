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
import java.util.function.Predicate;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Fitness;
import org.evbuf.protocol.Limits;
import org.evbuf.protocol.Membership;
import org.evbuf.protocol.NodeDecision;
import org.evbuf.protocol.Reply;
import org.evbuf.server.controller.MapMachine;
import org.evbuf.server.scheduler.TransitDelay;
import org.evbuf.server.store.LogWriter;
import org.evbuf.server.support.ByteLimits;
import org.evbuf.server.support.RoomForRuns;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The other nodes: where they are, what they last said of themselves, and what is waiting to go to
 * them.
 */
public final class PeerTable {
  private static final Logger LOG = LoggerFactory.getLogger(PeerTable.class);

  public static final long PING_MS = 500;
  public static final long LIVE_MS = 2 * PING_MS;

  /** After this much silence the links are dialled afresh, rather than wait out TCP's back-off. */
  private static final long RESET_MS = 2000;

  private static final long FORGET_MS = 120_000;

  /** An idle data link carries an empty packet this often, which also keeps firewalls open. */
  private static final long PROBE_MS = 1000;

  private static final List<PeerMessage> LARGE_PROBE =
      List.of(new PeerMessage.Padding(new byte[Limits.LARGE_PROBE_BYTES]));

  /** A data link that holds a packet up for this long is congested. */
  public static final int CONGESTED_MS = 500;

  /** Enough to tell a link of 100 Mbit/s from a quick one. */
  public static final int MAX_RATE_PROBE_BYTES = ByteLimits.DEFAULT.appendMessage();

  /** A longer step of the clock is a pause of this node, and says nothing about its links. */
  private static final int MAX_STEP_MS = 300;

  public final ShareGossip shares = new ShareGossip();
  public final FailureGossip failures = new FailureGossip();

  private final Packet.Sender self;
  private final RollbackDetector rollbackDetector;
  private final PeerLinks links;
  private final PeerDetours detours;
  private final LogWriter log;
  private final MapMachine map;
  private final LongSupplier clockMs;

  /** By node, for how long this one has been behind with reading its data. */
  private final LongToIntFunction backlogMs;

  private final Consumer<NodeDecision> decisions;

  private final Long2ObjectMap<Peer> peers = new Long2ObjectLinkedOpenHashMap<>();
  private final Set<Peer> waiting = new LinkedHashSet<>();
  private NodeHealth health = NodeHealth.UNKNOWN;
  private boolean anyDataLinkStalled;
  private boolean wantsLargeProbes;
  private Fitness.Reason linkFault = Fitness.Reason.NONE;
  private RoomForRuns roomForRuns = RoomForRuns.ENOUGH;
  private int hopsToController = Packet.Work.NO_WAY;
  private long watchedMs;
  private long ranMs;
  private int secondMs;
  private int rateProbeBytes;
  private int rateProbes;

  public PeerTable(
      Packet.Sender self,
      RollbackDetector rollbackDetector,
      PeerLinks links,
      LogWriter log,
      MapMachine map,
      LongSupplier clockMs,
      LongToIntFunction backlogMs,
      Consumer<NodeDecision> decisions) {
    this.self = self;
    this.rollbackDetector = rollbackDetector;

    this.links = links;
    this.log = log;
    this.map = map;
    this.clockMs = clockMs;
    this.backlogMs = backlogMs;
    this.decisions = decisions;
    detours = new PeerDetours(self.id(), this::ranMs);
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

  /** Sends so much to one neighbour each second, as an idle link shows no rate. 0 ends that. */
  public void setRateProbeBytes(int bytes) {
    rateProbeBytes = bytes;
  }

  public int hopsToController(long node) {
    return peerOf(node).work.hopsToController();
  }

  /** The worst of this node's, and that of each working one that it hears. */
  public RoomForRuns leastRoomForRuns() {
    return peers.values().stream()
        .filter(peer -> heardWithin(peer.id, RESET_MS) && !sick(peer.id))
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
    int unreadMs = relayed || !packet.work().onDataLink() ? 0 : backlogMs.applyAsInt(peer.id);
    peer.note(packet, packet.to() == self.id(), packet.yourBoot() == self.boot(), unreadMs);
    peer.resetAtMs = Math.max(peer.resetAtMs, ranMs() + RESET_MS * Pace.of(peer.health));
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
    return heardWithin(node, LIVE_MS * Pace.of(peerOf(node).health));
  }

  /** Whether it is down for another reason than silence. What it says is then out of date. */
  public boolean sick(long node) {
    return (node == self.id() ? ownFitness() : peerOf(node).fitness()).down();
  }

  /** Whether the node is heard, but gets no entries from this one. */
  public boolean dataLinkStalled(long node) {
    return peerOf(node).data.stalled();
  }

  /** {@code MUTE} or {@code DEAF} if most data links from or to this node have stalled. */
  public Fitness.Reason linkFault() {
    return linkFault;
  }

  /** Whether this node's data has lately been held up on its way to that one. */
  public boolean dataLinkCongested(long node) {
    return node != self.id() && clockMs.getAsLong() < peerOf(node).congestedUntilMs;
  }

  /** Drops what is queued on congested links. */
  public void dropCongestedData() {
    for (Peer peer : peers.values()) {
      if (dataLinkCongested(peer.id)) {
        links.reset(peer.address, true);
      }
    }
  }

  /** The shortest of the last second or two, or the greatest {@code int} if none was timed. */
  public int roundTripMsTo(long node) {
    return peerOf(node).meter.roundTripMs();
  }

  /** The rate that this node's data link to that one has lately shown. */
  public int bytesPerSTo(long node) {
    return peerOf(node).work.timing().dataBytesPerS();
  }

  /** An older map has an older target, and may not know a voter at all. */
  public boolean anyHasNewerMap(List<Long> nodes) {
    return nodes.stream().anyMatch(node -> healthOf(node).mapVersion() > map.map().version());
  }

  /** Whether a fetch from the node is unlikely to be answered, though the node may be heard. */
  public boolean givesNoPayloads(long node) {
    return sick(node) || peerOf(node).missesUs;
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
      if (peer != null && nowMs - peer.heardMs > RESET_MS) {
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
    return !address.isEmpty() && links.canSendBulk(address);
  }

  private boolean isDataDetoured(long to) {
    return detours.via(to) != 0 && detours.isMissedBy(to);
  }

  public void sendNow(long to, String address, boolean bulk, List<PeerMessage> messages) {
    if (!address.isEmpty()) {
      Peer peer = peerOf(to);
      peer.link(bulk).onSent();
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
        links.send(address, bulk, packet);
      } else if (clockMs.getAsLong() - peer.directProbeMs >= PROBE_MS) {
        // Only this shows when the detour can end.
        peer.directProbeMs = clockMs.getAsLong();
        links.send(address, true, packet.with(LARGE_PROBE));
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
            wantsLargeProbes,
            roomForRuns,
            hopsToController),
        messages);
  }

  /** Sends each a packet in this turn, and so this node's health. */
  public void greet(Collection<Long> nodes) {
    nodes.forEach(node -> waiting.add(peerOf(node)));
  }

  /** Keeps in touch with the nodes that share a group with this one. */
  public void keepInTouch(Set<Long> neighbours) {
    long nowMs = clockMs.getAsLong();
    for (long node : neighbours) {
      Peer peer = peerOf(node);
      if (nowMs - peer.sentMs >= PING_MS || !peer.vouched) {
        waiting.add(peer);
      }
      resetIfSilent(node);
      if (live(node)) {
        // A failover must not wait for a connection.
        links.open(peer.address, true);
        probeIfDue(peer, nowMs);
      }
    }
    watchLinks(nowMs);
    anyDataLinkStalled = peers.values().stream().anyMatch(peer -> peer.data.stalled());
    findLinkFault(neighbours);
    if (secondMs >= PROBE_MS) {
      secondMs = 0;
      peers.values().forEach(peer -> peer.meter.nextSecond());
      probeRate(neighbours);
    }
    peers
        .values()
        .removeIf(
            peer ->
                nowMs - Math.max(peer.heardMs, peer.sentMs) > FORGET_MS && !waiting.contains(peer));
    links.closeUnused();
  }

  private void findLinkFault(Set<Long> neighbours) {
    // A learner that gets no state has no neighbour.
    wantsLargeProbes = peers.values().stream().anyMatch(peer -> peer.missesUs && live(peer.id));
    if (most(neighbours, node -> live(node) && peerOf(node).missesUs)) {
      linkFault = Fitness.Reason.DEAF;
    } else {
      linkFault =
          most(neighbours, this::dataLinkStalled) ? Fitness.Reason.MUTE : Fitness.Reason.NONE;
    }
  }

  private static boolean most(Set<Long> nodes, Predicate<Long> test) {
    return 2 * nodes.stream().filter(test).count() > nodes.size();
  }

  private void probeRate(Set<Long> neighbours) {
    List<Long> working = neighbours.stream().filter(node -> !fitnessOf(node).down()).toList();
    if (rateProbeBytes > 0 && !working.isEmpty()) {
      long next = working.get(Math.floorMod(rateProbes++, working.size()));
      if (!dataLinkCongested(next) && canSendBulk(next)) {
        sendBulk(next, new PeerMessage.Padding(new byte[rateProbeBytes]));
      }
    }
  }

  /** Tests the data link to a node that another's data doesn't reach, neighbour or not. */
  public void probeIfAsked(long node) {
    Peer peer = peerOf(node);
    if (peer.work.wantsLargeProbes()) {
      probeIfDue(peer, clockMs.getAsLong());
    }
  }

  private void probeIfDue(Peer peer, long nowMs) {
    long lastMs = testsLargePackets(peer) ? peer.largeProbeMs : peer.dataSentMs;
    if (nowMs - lastMs >= PROBE_MS) {
      probe(peer);
    }
  }

  /** Once a link has stalled, the other links of both its ends show which end is at fault. */
  private boolean testsLargePackets(Peer peer) {
    return anyDataLinkStalled || peer.work.wantsLargeProbes();
  }

  private void probe(Peer peer) {
    boolean large = peer.data.stalled() || testsLargePackets(peer);
    peer.largeProbeMs = large ? clockMs.getAsLong() : peer.largeProbeMs;
    sendNow(peer.id, peer.address, true, large ? LARGE_PROBE : List.of());
  }

  /** Dials again where a peer is heard, but gets nothing. */
  private void watchLinks(long nowMs) {
    int stepMs = (int) Math.min(nowMs - watchedMs, MAX_STEP_MS);
    watchedMs = nowMs;
    ranMs += stepMs;
    secondMs += stepMs;
    for (Peer peer : peers.values()) {
      if (backlogMs.applyAsInt(peer.id) > 0) {
        // Its data does arrive, and must not be given up for waiting here.
        peer.data.received++;
        detours.onDirect(peer.id, true);
      }
      int toldMs = peer.takeToldMs();
      if (nowMs - peer.heardMs > RESET_MS) {
        // The control link stays as it was, since a deaf node finds the controller only now and
        // then.
        peer.data.restart();
        continue;
      }
      int pacedMs = toldMs / Pace.of(peer.health);
      if (peer.control.tick(pacedMs)) {
        links.reset(peer.address, false);
        waiting.add(peer);
      }
      if (Math.max(peer.data.stalledMs() - PING_MS, peer.work.timing().dataTransitMs())
          >= CONGESTED_MS) {
        // It counts as that for a while, since dialling again empties it.
        peer.congestedUntilMs = nowMs + RESET_MS;
      }
      if (peer.data.tick(pacedMs)) {
        links.reset(peer.address, true);
        probe(peer);
      }
      logChange(peer);
    }
  }

  private void logChange(Peer peer) {
    if (peer.loggedSick != sick(peer.id)) {
      peer.loggedSick = !peer.loggedSick;
      if (!peer.loggedSick) {
        LOG.info("{} works again", peer.address);
      } else {
        decisions.accept(
            NodeDecision.verdict(
                clockMs.getAsLong(), NodeDecision.Kind.PEER_VERDICT, peer.fitness(), peer.id));
        LOG.warn(
            "{} is heard, but counts as down: {}", peer.address, peer.fitness().reason().text());
      }
    }
  }

  public void resetIfSilent(long node) {
    Peer peer = peerOf(node);
    long nowMs = clockMs.getAsLong();
    peer.resetAtMs = peer.resetAtMs == 0 ? ranMs() + RESET_MS : peer.resetAtMs;
    if (ranMs() > peer.resetAtMs) {
      peer.resetAtMs = ranMs() + 2 * RESET_MS * Pace.of(peer.health);
      // Another identity may have taken over the address, and its links are in use.
      if (peers.values().stream()
          .noneMatch(
              other -> other.address.equals(peer.address) && nowMs - other.heardMs < LIVE_MS)) {
        links.reset(peer.address, false);
        links.reset(peer.address, true);
      }
    }
  }

  /** A clock that leaves this node's pauses out, in which it could hear nobody. */
  private long ranMs() {
    return ranMs + Math.min(clockMs.getAsLong() - watchedMs, MAX_STEP_MS);
  }

  /** The nodes whose links have broken since the last call. */
  public List<Long> takeLost() {
    List<String> addresses = links.takeBroken();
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
    links.flush();
  }

  private Peer peerOf(long node) {
    return peers.computeIfAbsent(node, Peer::new);
  }
}
