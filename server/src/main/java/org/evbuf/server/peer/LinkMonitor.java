package org.evbuf.server.peer;

import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import java.util.function.LongToIntFunction;
import java.util.function.Predicate;
import org.evbuf.protocol.Fitness;
import org.evbuf.protocol.Limits;
import org.evbuf.protocol.NodeDecision;
import org.evbuf.server.support.ByteLimits;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Probes the links to the peers, says which have stalled or are congested, and dials those again.
 */
public final class LinkMonitor {
  private static final Logger LOG = LoggerFactory.getLogger(LinkMonitor.class);

  /** After this much silence the links are dialled afresh, rather than wait out TCP's back-off. */
  static final long RESET_MS = 2000;

  /**
   * A link's state counts once it has lasted so long. By then a stalled link has been found out, a
   * sound one dialled again, and the members have all noticed a node's end or return.
   */
  public static final int LASTING_MS = 5_000;

  /** A link's fault is held against it for so long. */
  public static final int FORGIVE_MS = 60_000;

  /** An idle data link carries an empty packet this often, which also keeps firewalls open. */
  static final long PROBE_MS = 1000;

  static final List<PeerMessage> LARGE_PROBE =
      List.of(new PeerMessage.Padding(new byte[Limits.LARGE_PROBE_BYTES]));

  /** A data link that holds a packet up for this long is congested. */
  public static final int CONGESTED_MS = 500;

  /** Enough to tell a link of 100 Mbit/s from a quick one. */
  public static final int MAX_RATE_PROBE_BYTES = ByteLimits.DEFAULT.appendMessage();

  /** A longer step of the clock is a pause of this node, and says nothing about its links. */
  private static final int MAX_STEP_MS = 300;

  private final PeerTable peers;
  private final PeerLinks routes;
  private final LongSupplier clockMs;
  private final LongToIntFunction backlogMs;
  private final Consumer<NodeDecision> decisions;
  private boolean anyDataLinkStalled;
  private boolean wantsLargeProbes;
  private Fitness.Reason linkFault = Fitness.Reason.NONE;
  private long watchedMs;
  private long ranMs;
  private int secondMs;
  private int rateProbeBytes;
  private int rateProbes;

  LinkMonitor(
      PeerTable peers,
      PeerLinks routes,
      LongSupplier clockMs,
      LongToIntFunction backlogMs,
      Consumer<NodeDecision> decisions) {
    this.peers = peers;
    this.routes = routes;
    this.clockMs = clockMs;
    this.backlogMs = backlogMs;
    this.decisions = decisions;
  }

  void tick(Set<Long> neighbours) {
    long nowMs = clockMs.getAsLong();
    for (long node : neighbours) {
      resetIfSilent(node);
      if (peers.live(node)) {
        // A failover must not wait for a connection.
        routes.open(peers.addressOf(node), true);
        probeIfDue(peers.peerOf(node), nowMs);
      }
    }
    watchLinks(nowMs);
    anyDataLinkStalled = peers.all().stream().anyMatch(peer -> peer.data.stalled());
    findLinkFault(neighbours);
    if (secondMs >= PROBE_MS) {
      secondMs = 0;
      peers.all().forEach(peer -> peer.meter.nextSecond());
      probeRate(neighbours);
    }
  }

  void onHeard(Peer peer, boolean onDataLink) {
    peer.heardRanMs = ranMs();
    peer.resetAtMs = Math.max(peer.resetAtMs, ranMs() + resetMs(peer.id));
    if (onDataLink) {
      peer.onDataMoved(clockMs.getAsLong(), ranMs());
    }
  }

  /** See {@link PeerLinks#onDataArriving}. */
  void onDataArriving(long node) {
    Peer peer = peers.peerOf(node);
    peer.onDataArriving(clockMs.getAsLong(), unreadMs(peer));
    keepDataLinkOf(peer);
  }

  /** Its data does arrive, and must not be given up for want of a whole packet. */
  private void keepDataLinkOf(Peer peer) {
    peer.data.received++;
    peer.onDataMoved(clockMs.getAsLong(), ranMs());
    peers.detours.onDirect(peer.id, true);
  }

  /** After so much silence the links to the node are dialled afresh, and lose what they hold. */
  public long resetMs(long node) {
    return RESET_MS * Pace.of(peers.peerOf(node).health);
  }

  /** Whether the node has been silent for that long, while this one ran. */
  public boolean givenUp(long node) {
    return ranMs() - peers.peerOf(node).heardRanMs > resetMs(node);
  }

  /**
   * How long data now takes to reach the node and to come back, for the queues of the two data
   * links. Any wait for what crosses them must allow for it. A link that has stopped counts for
   * nothing, and one that delivers passes each packet in the end, so such a wait does end.
   */
  public long queuedMs(long node) {
    Peer peer = peers.peerOf(node);
    boolean brings = ranMs() - peer.dataMovedMs < resetMs(node);
    boolean takes = peers.live(node) && !peer.data.stalled();
    return (brings ? peer.dataQueuedMs : 0) + (takes ? peer.work.timing().dataTransitMs() : 0);
  }

  /** For how long this node has been behind with reading that one's data. */
  int unreadMs(Peer peer) {
    return backlogMs.applyAsInt(peer.id);
  }

  boolean wantsLargeProbes() {
    return wantsLargeProbes;
  }

  /** Sends so much to one neighbour each second, as an idle link shows no rate. 0 ends that. */
  public void setRateProbeBytes(int bytes) {
    rateProbeBytes = bytes;
  }

  /** Whether the node is heard, but gets no entries from this one. */
  public boolean dataLinkStalled(long node) {
    return peers.peerOf(node).data.stalled();
  }

  /** {@code MUTE} or {@code DEAF} if most data links from or to this node have stalled. */
  public Fitness.Reason linkFault() {
    return linkFault;
  }

  /** Whether this node's data has lately been held up on its way to that one. */
  public boolean dataLinkCongested(long node) {
    return node != peers.selfId() && clockMs.getAsLong() < peers.peerOf(node).congestedUntilMs;
  }

  /** Drops what is queued on congested links, but for those to the nodes that are spared. */
  public void dropCongestedData(LongPredicate spared) {
    for (Peer peer : peers.all()) {
      if (dataLinkCongested(peer.id) && !spared.test(peer.id)) {
        routes.reset(peer.address, true);
      }
    }
  }

  /** The shortest of the last second or two, or the greatest {@code int} if none was timed. */
  public int roundTripMsTo(long node) {
    return peers.peerOf(node).meter.roundTripMs();
  }

  /** The rate that this node's data link to that one has lately shown. */
  public int bytesPerSTo(long node) {
    return peers.peerOf(node).work.timing().dataBytesPerS();
  }

  private void findLinkFault(Set<Long> neighbours) {
    // A learner that gets no state has no neighbour.
    wantsLargeProbes = peers.all().stream().anyMatch(peer -> peer.missesUs && peers.live(peer.id));
    if (most(neighbours, node -> peers.live(node) && peers.peerOf(node).missesUs)) {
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
    List<Long> working = neighbours.stream().filter(node -> !peers.fitnessOf(node).down()).toList();
    if (rateProbeBytes > 0 && !working.isEmpty()) {
      long next = working.get(Math.floorMod(rateProbes++, working.size()));
      if (!dataLinkCongested(next) && peers.canSendBulk(next)) {
        peers.sendBulk(next, new PeerMessage.Padding(new byte[rateProbeBytes]));
      }
    }
  }

  /** Tests the data link to a node that another's data doesn't reach, neighbour or not. */
  public void probeIfAsked(long node) {
    Peer peer = peers.peerOf(node);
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
    peers.sendNow(peer.id, peer.address, true, large ? LARGE_PROBE : List.of());
  }

  /** Dials again where a peer is heard, but gets nothing. */
  private void watchLinks(long nowMs) {
    int stepMs = (int) Math.min(nowMs - watchedMs, MAX_STEP_MS);
    watchedMs = nowMs;
    ranMs += stepMs;
    secondMs += stepMs;
    for (Peer peer : peers.all()) {
      if (unreadMs(peer) > 0) {
        keepDataLinkOf(peer);
      }
      int toldMs = peer.takeToldMs();
      if (nowMs - peer.heardMs > RESET_MS) {
        // The control link stays as it was, since a deaf node finds the controller only now and
        // then.
        peer.data.restart();
        continue;
      }
      int pacedMs = toldMs / Pace.of(peer.health);
      if (peer.control.tick(pacedMs, peer.spokeMs)) {
        routes.reset(peer.address, false);
        peers.greet(List.of(peer.id));
      }
      if (Math.max(peer.data.stalledMs() - PeerTable.PING_MS, peer.work.timing().dataTransitMs())
          >= CONGESTED_MS) {
        // It counts as that for a while, since dialling again empties it.
        peer.congestedUntilMs = nowMs + RESET_MS;
      }
      if (peer.data.tick(pacedMs, peer.spokeMs)) {
        routes.reset(peer.address, true);
        probe(peer);
      }
      logChange(peer);
    }
  }

  private void logChange(Peer peer) {
    if (peer.loggedSick != peers.sick(peer.id)) {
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
    Peer peer = peers.peerOf(node);
    long nowMs = clockMs.getAsLong();
    peer.resetAtMs = peer.resetAtMs == 0 ? ranMs() + RESET_MS : peer.resetAtMs;
    if (ranMs() > peer.resetAtMs) {
      peer.resetAtMs = ranMs() + 2 * resetMs(node);
      // Another identity may have taken over the address, and its links are in use.
      if (peers.all().stream()
          .noneMatch(
              other ->
                  other.address.equals(peer.address)
                      && nowMs - other.heardMs < PeerTable.LIVE_MS)) {
        routes.reset(peer.address, false);
        routes.reset(peer.address, true);
      }
    }
  }

  /** A clock that leaves this node's pauses out, in which it could hear nobody. */
  public long ranMs() {
    return ranMs + Math.min(clockMs.getAsLong() - watchedMs, MAX_STEP_MS);
  }
}
