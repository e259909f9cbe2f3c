package org.evbuf.server.cluster;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.server.controller.MapMachine;
import org.evbuf.server.events.Command;
import org.evbuf.server.metrics.PutDelay;
import org.evbuf.server.peer.PeerMessage;
import org.evbuf.server.peer.PeerTable;
import org.evbuf.server.raft.Leadership;
import org.evbuf.server.replica.OwnerState;
import org.evbuf.server.replica.Replica;
import org.evbuf.server.replica.Replicas;
import org.evbuf.server.replica.StoredEntry;
import org.evbuf.server.support.CoverageMark;
import org.evbuf.server.support.Ticks;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Transfers groups, for a few minutes, from an owner that is much slower than its followers. Every
 * group gets the same share of a run, so otherwise the slowest of hundreds of machines would set
 * the rate of all. A slow node first reports itself <em>strained</em>, so that other owners send it
 * payloads last. An owner that clients can't reach lends its groups in the same way.
 */
public final class OwnerBalancer {
  private static final Logger LOG = LoggerFactory.getLogger(OwnerBalancer.class);

  private static final int PERIOD_TICKS = 16;

  /** A group is transferred if puts here take this many times as long as there, plus the slack. */
  private static final double FACTOR = 1.5;

  private static final int SLACK_MS = 20;

  /**
   * The receiver keeps a group for a random time between these, so that the slow node gets its
   * groups back one at a time.
   */
  private static final int MIN_KEEP_MS = 120_000;

  private static final int MAX_KEEP_MS = 600_000;

  private static final int MAX_EXTRA_TRANSFER_MS = 1200;

  /** A node is strained once its puts take this much longer than its median neighbour's. */
  private static final double STRAIN_FACTOR = 1.5;

  private record Transfer(OwnerState owner, long receiver, int receiverMs) {}

  private final LongSupplier clockMs;
  private final RandomGenerator random;
  private final MapMachine cachedMap;
  private final PeerTable peers;
  private final PutDelay putDelay;
  private final Replicas replicas;
  private final Map<Integer, Long> keptUntilMs = new HashMap<>();
  private int offeredMs = PutDelay.UNKNOWN_MS;

  /** It has taken a group, and accepts no other until it has measured its puts with that one. */
  private boolean tookOver;

  private long strainedUntilMs;

  /** A node that clients can't reach is idle, and must not pass for a quick one. */
  private long unreachableUntilMs;

  public OwnerBalancer(
      LongSupplier clockMs,
      RandomGenerator random,
      MapMachine cachedMap,
      PeerTable peers,
      PutDelay putDelay,
      Replicas replicas) {
    this.clockMs = clockMs;
    this.random = random;
    this.cachedMap = cachedMap;
    this.peers = peers;
    this.putDelay = putDelay;
    this.replicas = replicas;
  }

  public void tick(long ticks) {
    if (ticks % PERIOD_TICKS != 0) {
      return;
    }
    boolean hadPuts = putDelay.nextPeriod();
    if (hadPuts && slowerThanMostNeighbours()) {
      strainedUntilMs = clockMs.getAsLong() + random.nextInt(MIN_KEEP_MS / 2, MIN_KEEP_MS);
      handOverOne();
    }
    int share = cachedMap.map().shape().groupsPerNode();
    boolean hasRoom = replicas.ownerStates().size() < share + Math.max(1, share / 4);
    boolean reachable = clockMs.getAsLong() >= unreachableUntilMs;
    offeredMs = hasRoom && reachable && !tookOver ? putDelay.worstMs() : PutDelay.UNKNOWN_MS;
    tookOver &= !hadPuts;
  }

  /** For {@code NodeHealth.strained}. */
  public boolean strained() {
    return clockMs.getAsLong() < strainedUntilMs;
  }

  private boolean slowerThanMostNeighbours() {
    int[] delaysMs =
        replicas.neighbours().stream()
            .mapToInt(peer -> peers.healthOf(peer).putMs())
            .filter(ms -> ms != PutDelay.UNKNOWN_MS)
            .sorted()
            .toArray();
    return delaysMs.length > 0
        && putDelay.lastingMs() > STRAIN_FACTOR * delaysMs[(delaysMs.length - 1) / 2] + SLACK_MS;
  }

  /** For {@code NodeHealth.putMs}. */
  public int offeredMs() {
    return offeredMs;
  }

  /**
   * The owner of a group asks this node to take over. That is temporary unless the map calls for
   * it.
   */
  public void onTimeoutNow(int group, long from) {
    ClusterMap.Group record = cachedMap.group(group);
    boolean temporary =
        record != null
            && record.target().contains(from)
            && record.target().get(0) != peers.selfId();
    // Several slow owners may choose this node at once, all going by its delay before any transfer.
    // It keeps only the first group, and soon hands the others back.
    if (temporary && offeredMs != PutDelay.UNKNOWN_MS) {
      keep(group);
    }
    offeredMs = PutDelay.UNKNOWN_MS;
    tookOver = true;
  }

  /** Stops the group from going back to its preferred owner for some minutes. */
  public void keep(int group) {
    keptUntilMs.put(group, clockMs.getAsLong() + random.nextInt(MIN_KEEP_MS, MAX_KEEP_MS));
  }

  /**
   * Lends every group, because so many clients can't reach this node. The followers that they are
   * known to reach come first.
   */
  public void lendAll(int clients, LongPredicate reached) {
    unreachableUntilMs = clockMs.getAsLong() + MAX_KEEP_MS;
    for (Replica replica : replicas.held()) {
      Leadership<StoredEntry> leadership = replica.raft.leadership();
      if (leadership != null && leadership.serving()) {
        replica.raft.log().members().voters().stream()
            .filter(voter -> voter != peers.selfId() && leadership.upToDate(voter))
            .max(
                Comparator.<Long, Boolean>comparing(reached::test)
                    .thenComparing(leadership.holders()::filled))
            .ifPresent(receiver -> lend(replica, receiver, clients));
      }
    }
  }

  private void lend(Replica replica, long receiver, int clients) {
    CoverageMark.GROUP_TRANSFERRED_FOR_REACH.reached();
    LOG.warn(
        "Lending group {} to {}, because {} clients can't reach this node",
        replica.group,
        peers.addressOf(receiver),
        clients);
    peers.send(receiver, new PeerMessage.Lend(replica.group));
    transfer(replica, receiver);
  }

  boolean keepsTemporarily(int group) {
    return clockMs.getAsLong() < keptUntilMs.getOrDefault(group, 0L);
  }

  /**
   * A handover waits for the entries under way, so the idlest group goes first, to a follower that
   * has nothing to fetch.
   */
  private void handOverOne() {
    replicas.ownerStates().stream()
        .flatMap(this::transfersOf)
        .min(
            Comparator.comparingLong((Transfer transfer) -> transfer.owner.uncommittedBytes())
                .thenComparing(
                    transfer -> !leadershipOf(transfer.owner).holders().filled(transfer.receiver))
                .thenComparingInt(Transfer::receiverMs))
        .ifPresent(this::handOver);
  }

  private Stream<Transfer> transfersOf(OwnerState owner) {
    ClusterMap.Group record = cachedMap.group(owner.replica.group);
    if (record == null || !record.settled()) {
      return Stream.empty();
    }
    return record.target().stream()
        .filter(member -> member != peers.selfId() && leadershipOf(owner).upToDate(member))
        .filter(member -> !peers.healthOf(member).slow())
        .map(member -> new Transfer(owner, member, peers.healthOf(member).putMs()))
        .filter(transfer -> putDelay.lastingMs() > FACTOR * transfer.receiverMs + SLACK_MS);
  }

  private void handOver(Transfer transfer) {
    CoverageMark.GROUP_TRANSFERRED_FOR_LOAD.reached();
    LOG.info(
        "Lending group {} to {}, where puts take {} ms against {} here",
        transfer.owner.replica.group,
        peers.addressOf(transfer.receiver),
        transfer.receiverMs,
        putDelay.lastingMs());
    transfer(transfer.owner.replica, transfer.receiver);
  }

  private void transfer(Replica replica, long receiver) {
    OwnerState owner = replica.group == ClusterMap.CONTROLLER ? null : replicas.ownerState(replica);
    if (owner != null && owner.takesCommand()) {
      // The next owner resumes log time at the last entry, so record the present time.
      owner.propose(new Command.Tick(), applied -> {});
    }
    // The entries under way must commit first, and then the receiver must be elected.
    long extraMs = Math.min(2L * putDelay.worstMs(), MAX_EXTRA_TRANSFER_MS);
    Objects.requireNonNull(replica.raft.leadership())
        .transferTo(receiver, (int) (extraMs / Ticks.TICK_MS));
  }

  private static Leadership<StoredEntry> leadershipOf(OwnerState owner) {
    return Objects.requireNonNull(owner.replica.raft.leadership());
  }
}
