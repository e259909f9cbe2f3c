package org.evbuf.server.cluster;

import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntSupplier;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import java.util.function.ToIntFunction;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.server.controller.MapMachine;
import org.evbuf.server.events.Command;
import org.evbuf.server.peer.NodeLoad;
import org.evbuf.server.peer.PeerTable;
import org.evbuf.server.raft.Leadership;
import org.evbuf.server.replica.OwnerState;
import org.evbuf.server.replica.Replica;
import org.evbuf.server.replica.Replicas;
import org.evbuf.server.replica.StoredEntry;
import org.evbuf.server.scheduler.Load;
import org.evbuf.server.scheduler.PutDelay;
import org.evbuf.server.scheduler.SpeedMeter;
import org.evbuf.server.scheduler.SyncDelay;
import org.evbuf.server.support.CoverageMark;
import org.evbuf.server.support.Ticks;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves the ownership of groups toward shares that fit each machine. Every group gets the same part
 * of a run, so otherwise the slowest of hundreds of machines would set the rate of all. A node's
 * <em>work</em> is its groups times how slow it is. An owner whose work stays well above the usual
 * hands a group to the follower with the least. That moves no data. One that is overwhelmed, as
 * when its host takes a core away, hands over half its groups at a time.
 *
 * <p>An owner that clients can't reach hands over all its groups.
 */
public final class HandoverPolicy {
  private static final Logger LOG = LoggerFactory.getLogger(HandoverPolicy.class);

  /** An owner has too much work above this, where 1 is the usual. A handover is not free. */
  private static final double MARGIN = 1.2;

  /** What puts take wanders by a third even on equal machines, so it counts for that much less. */
  private static final double PUT_NOISE = 1.3;

  /** An owner acts once its excess over the margin, added up by periods, comes to this. */
  private static final double EVIDENCE = 0.75;

  /** When all nodes get slower at once, some notice two periods before the others. */
  private static final double MAX_STEP = EVIDENCE / 3;

  /** An owner whose puts take this long can't wait to be relieved one group at a time. */
  private static final int OVERWHELMED_MS = 2 * Load.FULL_MS;

  /** Unless they take nearly as long elsewhere. */
  private static final double OVERWHELMED_RATIO = 2.5;

  private static final int SHEDDING_MS = 60_000;

  /** By then a restarted node has its readouts back, and has compiled the path of a put. */
  private static final int COLD_MS = 15_000;

  /** Readouts dial ahead only while they put. */
  private static final int IDLE_MS = 5_000;

  /** So many handshakes take no time to speak of. */
  private static final int FEW_CLIENTS = 16;

  /**
   * A slower node gets a group back at one in so many tries, so that they don't all come at once.
   */
  private static final int TRIES_PER_RETURN = 20;

  /** Puts that take this long, or this much longer, are no reason to move a group. */
  private static final int SLACK_MS = 20;

  private static final int UNREACHABLE_MS = 600_000;
  private static final int MAX_EXTRA_TRANSFER_MS = 1200;

  private record Transfer(OwnerState owner, long receiver, NodeLoad there) {}

  private final LongSupplier clockMs;

  private final RandomGenerator random;
  private final MapMachine cachedMap;
  private final PeerTable peers;
  private final Load load;
  private final SpeedMeter speed;
  private final PutDelay putDelay;
  private final SyncDelay syncDelay;
  private final IntSupplier clients;
  private final IntSupplier readouts;
  private final Replicas replicas;

  /** A node that clients can't reach is idle, and must not pass for a quick one. */
  private long unreachableUntilMs;

  private long lastPutMs = Long.MIN_VALUE / 2;

  /** A cumulative sum: a small excess must last for seconds, and a large one for three periods. */
  private double excess;

  private int usualPutMs;
  private int usualRangeMs;
  private int readoutCount;

  private long sheddingUntilMs;
  private final long coldUntilMs;

  public HandoverPolicy(
      LongSupplier clockMs,
      RandomGenerator random,
      MapMachine cachedMap,
      PeerTable peers,
      Load load,
      SpeedMeter speed,
      PutDelay putDelay,
      SyncDelay syncDelay,
      IntSupplier clients,
      IntSupplier readouts,
      Replicas replicas) {
    this.clockMs = clockMs;
    this.random = random;

    this.cachedMap = cachedMap;
    this.peers = peers;
    this.load = load;
    this.speed = speed;
    this.putDelay = putDelay;
    this.syncDelay = syncDelay;
    this.clients = clients;
    this.readouts = readouts;
    this.replicas = replicas;
    coldUntilMs = clockMs.getAsLong() + (replicas.held().isEmpty() ? 0 : COLD_MS);
  }

  public void tick(long ticks) {
    if (ticks % PutDelay.PERIOD_TICKS == 0 && putDelay.takeSavedAny()) {
      lastPutMs = clockMs.getAsLong();
      readoutCount = readouts.getAsInt();
      surveyNeighbours();
      NodeLoad own = ownLoad();
      // What a brief cut has held up comes in over several periods, as each link retransmits.
      boolean passed = putDelay.hasFallen() && own.waitMs() <= SLACK_MS;
      // More groups than usual are no reason by themselves, as they go back once their owner can.
      boolean slow =
          !passed && putMsOf(own) > SLACK_MS && workOf(own, share() - own.groups()) > MARGIN;
      boolean overwhelmed = !passed && isOverwhelmed(own, usualPutMs);
      double step =
          overwhelmed ? EVIDENCE / 2 : Math.min(MAX_STEP, (slow ? workOf(own, 0) : 1) - MARGIN);
      excess = Math.max(0, Math.min(EVIDENCE, excess + step));
      if (excess == EVIDENCE && org.evbuf.server.support.Trial.on("hand")) {
        handOver(overwhelmed ? (own.groups() + 1) / 2 : 1);
      }
    }
  }

  private static boolean isOverwhelmed(NodeLoad node, int putMsElsewhere) {
    return putMsOf(node) > Math.max(OVERWHELMED_MS, OVERWHELMED_RATIO * putMsElsewhere);
  }

  /** Goes by the median, since the best of sixteen neighbours always seems much better. */
  private void surveyNeighbours() {
    List<NodeLoad> owners =
        replicas.neighbours().stream()
            .map(peer -> peers.healthOf(peer).load())
            .filter(peer -> peer.groups() > 0)
            .toList();
    if (!owners.isEmpty()) {
      usualPutMs = median(owners, HandoverPolicy::putMsOf);
      usualRangeMs = median(owners, NodeLoad::rangeMs);
    }
  }

  private static int median(List<NodeLoad> nodes, ToIntFunction<NodeLoad> figure) {
    return nodes.stream().mapToInt(figure).sorted().toArray()[(nodes.size() - 1) / 2];
  }

  private int share() {
    return cachedMap.map().shape().groupsPerNode();
  }

  /** What this node tells the others. */
  public NodeLoad ownLoad() {
    long nowMs = clockMs.getAsLong();
    return new NodeLoad(
        nowMs,
        load.waitMs(),
        putDelay.usualMs(),
        speed.rangeMs(),
        syncDelay.longestMs(),
        replicas.ledGroups(),
        clients.getAsInt(),
        nowMs < coldUntilMs,
        nowMs < sheddingUntilMs,
        nowMs >= unreachableUntilMs);
  }

  /**
   * 1 for a usual machine with a usual share. A slow loop shows in the time to read a range, and a
   * slow network only in what puts take. Long puts count even with few groups.
   */
  private double workOf(NodeLoad node, int addedGroups) {
    double shares = (double) (node.groups() + addedGroups) / share();
    return Math.max(
        shares * (node.rangeMs() + SLACK_MS / 2.0) / (usualRangeMs + SLACK_MS / 2.0),
        Math.max(shares, 0.5) * (putMsOf(node) + SLACK_MS) / (usualPutMs + SLACK_MS) / PUT_NOISE);
  }

  /** The usual figure takes seconds to show that a node is saturated. */
  private static int putMsOf(NodeLoad node) {
    return Math.max(node.putMs(), node.waitMs());
  }

  /**
   * Lends every group, because so many clients can't reach this node. The followers that they are
   * known to reach come first.
   */
  public void lendAll(int clients, LongPredicate reached) {
    unreachableUntilMs = clockMs.getAsLong() + UNREACHABLE_MS;
    for (Replica replica : replicas.held()) {
      Leadership<StoredEntry> leadership = replica.leadership();
      if (leadership != null && leadership.serving()) {
        replica.members().voters().stream()
            .filter(voter -> voter != peers.selfId() && leadership.upToDate(voter))
            .max(
                likeliestFirst(leadership)
                    .reversed()
                    .thenComparing(reached::test)
                    .thenComparing(leadership.holders()::filled))
            .ifPresent(receiver -> lend(replica, receiver, clients));
      }
    }
  }

  /**
   * Whether the member is too slow for an owner, or its data doesn't get here while others' does.
   * It may then keep up as a follower, and yet not stand for election. Puts wait for as long as it
   * is asked to.
   */
  boolean unfit(long member) {
    return peers.healthOf(member).slow() || (peers.missesUs(member) && !peers.badlyLinked());
  }

  /** Not every reason for which a member doesn't stand shows here, so all get their turn. */
  Comparator<Long> likeliestFirst(Leadership<?> leadership) {
    return Comparator.comparing(leadership::failedTransfersTo).thenComparing(this::unfit);
  }

  private void lend(Replica replica, long receiver, int clients) {
    CoverageMark.GROUP_TRANSFERRED_FOR_REACH.reached();
    LOG.warn(
        "Lending group {} to {}, because {} clients can't reach this node",
        replica.group,
        peers.addressOf(receiver),
        clients);

    transfer(replica, receiver);
  }

  /**
   * Whether a group may go back to its preferred owner now, which would then not soon pass it on.
   */
  boolean mayReturnTo(long preferred) {
    NodeLoad there = peers.healthOf(preferred).load();
    NodeLoad here = ownLoad();
    if (isOverwhelmed(there, putMsOf(here))) {
      return false;
    }
    if (there.reachable() && isConnected(there) && here.groups() > maxGroups()) {
      return true;
    }
    // A return can wait until a burst is over.
    return load.hasRoomToSpare()
        && there.takesGroups()
        && isConnected(there)
        && workOf(there, 1) <= Math.min(MARGIN, workOf(here, 1))
        && (there.expectedMs() <= here.expectedMs() + SLACK_MS
            || random.nextInt(TRIES_PER_RETURN) == 0);
  }

  /**
   * A handover waits for the entries under way, so a group between two ranges goes first. Each
   * receiver gets one, since it has yet to say how it bears that.
   */
  private void handOver(int groups) {
    Set<Long> receivers = new HashSet<>();
    for (int i = 0; i < groups; i++) {
      replicas.ownerStates().stream()
          .flatMap(this::transfersOf)
          .filter(transfer -> !receivers.contains(transfer.receiver))
          .min(
              Comparator.comparing((Transfer transfer) -> transfer.owner.uncommittedBytes() > 0)
                  .thenComparingDouble(transfer -> workOf(transfer.there, 1)))
          .ifPresent(
              transfer -> {
                receivers.add(transfer.receiver);
                handOver(transfer);
              });
    }
  }

  private Stream<Transfer> transfersOf(OwnerState owner) {
    ClusterMap.Group record = cachedMap.group(owner.replica.group);
    if (record == null || !record.settled()) {
      return Stream.empty();
    }
    return record.target().stream()
        .filter(member -> member != peers.selfId() && leadershipOf(owner).upToDate(member))
        .filter(member -> !cachedMap.isOut(member))
        .filter(member -> !unfit(member) && !isDistant(owner, member, record))
        .map(member -> new Transfer(owner, member, peers.healthOf(member).load()))
        .filter(transfer -> isWorthIt(transfer.there));
  }

  /**
   * The limits on a receiver keep small gains from moving groups back and forth, so they are wider
   * for an overwhelmed owner. A cold node is none: after a restart of all, every owner looks slow
   * beside one that has had no puts yet.
   */
  private boolean isWorthIt(NodeLoad there) {
    NodeLoad own = ownLoad();
    if (there.cold() || !isConnected(there)) {
      return false;
    }
    return isOverwhelmed(own, putMsOf(there))
        ? there.reachable() && there.groups() <= maxGroups()
        : there.takesGroups() && there.groups() < maxGroups() && workOf(there, 1) < workOf(own, 0);
  }

  /**
   * Hundreds of handshakes take a node seconds, and must be over before puts wait for them. Once it
   * is no longer cold, the readouts that it lacks are those that have stopped putting.
   */
  private boolean isConnected(NodeLoad there) {
    int needed = there.cold() ? readoutCount : readoutCount * 3 / 4 - FEW_CLIENTS;
    return clockMs.getAsLong() - lastPutMs > IDLE_MS || there.clients() >= needed;
  }

  /** A node without groups has no puts to show that it is slow to reach. */
  private boolean isDistant(OwnerState owner, long member, ClusterMap.Group group) {
    Leadership<StoredEntry> leadership = leadershipOf(owner);
    int nearestTicks =
        group.target().stream()
            .filter(other -> other != peers.selfId() && leadership.upToDate(other))
            .mapToInt(leadership::roundTripTicks)
            .min()
            .orElse(0);
    return leadership.roundTripTicks(member) > 2 * nearestTicks + 4;
  }

  /** Keeps all from choosing the same quick node, whose network or disk may then give out. */
  private int maxGroups() {
    return share() + Math.max(1, share() / 4);
  }

  private void handOver(Transfer transfer) {
    CoverageMark.GROUP_TRANSFERRED_FOR_LOAD.reached();
    excess = EVIDENCE - MAX_STEP;
    sheddingUntilMs = clockMs.getAsLong() + SHEDDING_MS;
    LOG.info(
        "Lending group {} to {}, where puts take {} ms against {} here",
        transfer.owner.replica.group,
        peers.addressOf(transfer.receiver),
        transfer.there.putMs(),
        putDelay.usualMs());
    transfer(transfer.owner.replica, transfer.receiver);
  }

  private void transfer(Replica replica, long receiver) {
    OwnerState owner = replicas.ownerState(replica);
    if (owner != null && owner.takesCommand()) {
      // The next owner resumes log time at the last entry, so record the present time.
      owner.propose(new Command.Tick(), applied -> {});
    }
    // The entries under way must commit first, and then the receiver must be elected.
    long extraMs = Math.min(2L * putDelay.usualMs(), MAX_EXTRA_TRANSFER_MS);
    Objects.requireNonNull(replica.leadership())
        .transferTo(receiver, (int) (extraMs / Ticks.TICK_MS));
  }

  private static Leadership<StoredEntry> leadershipOf(OwnerState owner) {
    return Objects.requireNonNull(owner.replica.leadership());
  }
}
