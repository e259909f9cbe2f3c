package org.evbuf.server.cluster;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntSupplier;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Fitness;
import org.evbuf.protocol.Fitness.Reason;
import org.evbuf.server.controller.MapMachine;
import org.evbuf.server.events.Command;
import org.evbuf.server.fitness.Assessor;
import org.evbuf.server.peer.NodeLoad;
import org.evbuf.server.peer.PeerTable;
import org.evbuf.server.raft.Leadership;
import org.evbuf.server.replica.OwnerState;
import org.evbuf.server.replica.Replica;
import org.evbuf.server.replica.Replicas;
import org.evbuf.server.scheduler.Load;
import org.evbuf.server.scheduler.PutDelay;
import org.evbuf.server.support.CoverageMark;
import org.evbuf.server.support.Ticks;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides for each group that this node owns whether it stays, is handed over or is resigned. The
 * first of these that applies counts. See journal/fitness.md.
 *
 * <ol>
 *   <li>An unfit owner gives every group to a fitter member, at once.
 *   <li>Only the owner sends entries, so a group goes to the member that reaches most of the
 *       others. No later rule gives it to one that reaches fewer.
 *   <li>An owner that the map wants gone hands over.
 *   <li>A group returns to its preferred owner, once that has rested and can bear it.
 *   <li>A slower or saturated owner lends a group to a member with less work, and room. Every group
 *       gets the same part of a run, so otherwise the slowest of hundreds of machines would set the
 *       rate.
 * </ol>
 */
public final class OwnershipPolicy {
  private static final Logger LOG = LoggerFactory.getLogger(OwnershipPolicy.class);

  /** A handover is not free, so work or speed must differ by this factor. */
  private static final double MARGIN = 1.2;

  /** Puts that take no longer than this are no reason to move a group. */
  private static final int QUICK_PUT_MS = 20;

  private static final int SATURATED_MS = 2 * Load.FULL_MS;

  /** Readouts dial ahead only while they put. */
  private static final int IDLE_MS = 5_000;

  /** So many handshakes take no time to speak of. */
  private static final int FEW_CLIENTS = 16;

  /** Unless its owner is unfit, a group goes only to a member that has kept up for this long. */
  private static final int STEADY_TICKS = 80;

  /** Voters time out on a new owner whose first heartbeat comes much later after their votes. */
  private static final int MAX_ROUND_TRIP_TICKS = 14;

  /** The longest that a handover waits for the entries under way. */
  private static final int MAX_DRAIN_MS = 1500;

  /**
   * Readouts can send a range to a new owner in about this time, so none waits for slower commits.
   */
  private static final int RESIGN_MS = 250;

  /** A group is closed during a handover, so one that fails must not be repeated at once. */
  private static final int RETRY_MS = 2 * MAX_DRAIN_MS;

  /** Members notice a node's end, or its return, within this time of each other. */
  private static final int LASTING_CUT_MS = 5_000;

  /**
   * Another voter of a group.
   *
   * @param work what it would have with that group
   * @param likely whether nothing suggests that it would fail to take over
   */
  private record Member(long id, Fitness fitness, NodeLoad load, double work, boolean likely) {}

  private record Attempt(long term, long receiver, long atMs) {}

  private final LongSupplier clockMs;
  private final MapMachine cachedMap;
  private final PeerTable peers;
  private final Replicas replicas;
  private final FitnessMonitor monitor;
  private final Load load;
  private final PutDelay putDelay;
  private final IntSupplier readouts;

  /** By group, the last handover. */
  private final Map<Integer, Attempt> attempts = new HashMap<>();

  /** By group, since when another member has reached more of the others than this node. */
  private final Map<Integer, Long> outreachedSinceMs = new HashMap<>();

  private LongPredicate reachedByClients = node -> false;
  private long lastPutMs = Long.MIN_VALUE / 2;
  private int readoutCount;

  public OwnershipPolicy(
      LongSupplier clockMs,
      MapMachine cachedMap,
      PeerTable peers,
      Replicas replicas,
      FitnessMonitor monitor,
      Load load,
      PutDelay putDelay,
      IntSupplier readouts) {
    this.clockMs = clockMs;
    this.cachedMap = cachedMap;
    this.peers = peers;
    this.replicas = replicas;
    this.monitor = monitor;
    this.load = load;
    this.putDelay = putDelay;
    this.readouts = readouts;
  }

  /** Prefers the nodes that are known to be reached by clients that can't reach this one. */
  public void prefer(LongPredicate reached) {
    reachedByClients = reached;
  }

  public void tick(long ticks) {
    // A loan needs new figures, which show what the last one did.
    boolean hadPuts = ticks % PutDelay.PERIOD_TICKS == 0 && putDelay.takeSavedAny();
    if (hadPuts) {
      lastPutMs = clockMs.getAsLong();
      readoutCount = readouts.getAsInt();
    }
    boolean planning = ticks % 4 == 0;
    NodeLoad own = monitor.ownLoad();
    if (own.fitness().fit() && !planning) {
      return;
    }
    attempts.values().removeIf(attempt -> clockMs.getAsLong() - attempt.atMs >= RETRY_MS);
    List<Owned> groups = new ArrayList<>();
    for (Replica replica : replicas.held()) {
      Leadership<?> leadership = replica.leadership();
      if (leadership != null) {
        groups.add(new Owned(replica, leadership, own));
      }
    }
    List<Integer> outreached =
        groups.stream().filter(Owned::isOutreached).map(owned -> owned.replica.group).toList();
    outreachedSinceMs.keySet().retainAll(outreached);
    outreached.forEach(group -> outreachedSinceMs.putIfAbsent(group, clockMs.getAsLong()));

    if (!own.fitness().fit()) {
      groups.forEach(Owned::giveUp);
    }
    // One at a time. A handover waits for the entries under way, so a group with none goes first.
    groups.sort(Comparator.comparing(Owned::hasEntriesUnderWay));
    for (int i = 0; planning && i < groups.size(); i++) {
      planning = !groups.get(i).moveByPlan(hadPuts);
    }
  }

  /** One group, for one decision. */
  private final class Owned {
    final Replica replica;
    final Leadership<?> leadership;
    final NodeLoad own;

    Owned(Replica replica, Leadership<?> leadership, NodeLoad own) {
      this.replica = replica;
      this.leadership = leadership;
      this.own = own;
    }

    boolean hasEntriesUnderWay() {
      return replica.log().commit() < replica.log().lastIndex();
    }

    void giveUp() {
      Predicate<Member> fitter =
          member ->
              member.fitness.fitterThan(own.fitness())
                  && !(own.fitness().slow() && own.cold() && member.load.cold());
      if (leadership.commitLagTicks() > RESIGN_MS / Ticks.TICK_MS) {
        List<Long> successors =
            members().filter(fitter.and(this::commitsSoonerAsOwner)).map(Member::id).toList();
        if (!successors.isEmpty()) {
          LOG.warn("Resigning group {}, whose entries take too long to commit", replica.group);
          replica.resign(successors);
          peers.dropCongestedData();
          return;
        }
      }
      // Distance costs the controller little, and a new one would time a dead node's silence
      // afresh.
      boolean stays =
          replica.group == ClusterMap.CONTROLLER && own.fitness().reason() == Reason.DISTANT;
      if (mayHandOver() && !stays) {
        best(fitter).ifPresent(member -> lend(member, CoverageMark.GROUP_LEFT_UNFIT_OWNER));
      }
    }

    /** If only this node's uplink is slow, it still serves as a follower, which mostly receives. */
    boolean commitsSoonerAsOwner(Member member) {
      boolean follows = own.fitness().reason() == Reason.SLOW_LINK;
      return replica
          .members()
          .isQuorum(
              voter ->
                  (voter == peers.selfId() ? follows : leadership.answers(voter))
                      && !member.load.unreached().contains(voter));
    }

    boolean mayHandOver() {
      Attempt last = attempts.get(replica.group);
      return leadership.serving() && (last == null || last.term != replica.term());
    }

    /** Says whether a handover has begun. */
    boolean moveByPlan(boolean mayLend) {
      ClusterMap.Group record = cachedMap.group(replica.group);
      if (record == null
          || !mayHandOver()
          || !leadership.canChangeMembers()
          || peers.anyHasNewerMap(replica.members().voters())) {
        return false;
      }
      long nowMs = clockMs.getAsLong();
      if (nowMs - outreachedSinceMs.getOrDefault(replica.group, nowMs) >= LASTING_CUT_MS) {
        return best(this::reachesMore).filter(this::handOverIfSteady).isPresent();
      }

      List<Long> target = record.target();
      if (!target.contains(peers.selfId()) || cachedMap.isOut(peers.selfId())) {
        return best(member -> target.contains(member.id) && reachesAsMany(member))
            .filter(this::handOverIfSteady)
            .isPresent();
      } else if (replica.group == ClusterMap.CONTROLLER) {
        return false;
      }
      long preferred = target.get(0);
      // A return can wait until a burst is over.
      if (preferred != peers.selfId() && load.hasRoomToSpare()) {
        Optional<Member> home = best(member -> member.id == preferred && takesBack(member));
        if (home.isPresent()) {
          return handOverIfSteady(home.get());
        }
      }
      if (!record.settled() || !mayLend || Math.max(own.putMs(), own.waitMs()) <= QUICK_PUT_MS) {
        return false;
      }
      Optional<Member> borrower = best(this::borrows);
      borrower.ifPresent(
          member -> {
            monitor.restAfter(MAX_DRAIN_MS);
            lend(member, CoverageMark.GROUP_TRANSFERRED_FOR_LOAD);
          });
      return borrower.isPresent();
    }

    /** A slower node gets back only what it would not lend again. */
    boolean takesBack(Member member) {
      return isReady(member)
          && Math.max(member.load.waitMs(), member.load.latestPutMs()) < SATURATED_MS
          && !member.load.resting()
          && (MARGIN * member.fitness.weight() >= own.fitness().weight()
              || member.work <= ownWork());
    }

    /** After a restart of all, every owner looks slow beside one that has had no puts yet. */
    boolean borrows(Member member) {
      boolean slower = MARGIN * own.fitness().weight() < Fitness.USUAL_WEIGHT;
      // All its neighbours would lend to a resting node at once, just before it slows again.
      boolean needed =
          member.load.resting()
              ? isSaturated(own) && 2 * own.groups() > 3 * cachedMap.map().shape().groupsPerNode()
              : isSaturated(own) || slower;
      return isReady(member)
          && !member.load.cold()
          && (putsAreFarQuickerAt(member.load)
              || (needed && hasRoom(member.load) && MARGIN * member.work < ownWork()));
    }

    /** A weight shows nothing of a disk or a network that is only somewhat too slow. */
    boolean putsAreFarQuickerAt(NodeLoad there) {
      return there.latestPutMs() > 0
          && isSaturated(own)
          && lastingPutMs(own) > Assessor.SLOW_FACTOR * worstPutMs(there);
    }

    boolean isReady(Member member) {
      return member.likely
          && member.fitness.reason() == Reason.NONE
          && isConnected(member.load)
          && reachesAsMany(member);
    }

    /** The controller has no late copies, so only a change of its members needs them all. */
    boolean isOutreached() {
      ClusterMap.Group record = cachedMap.group(replica.group);
      boolean needsAll =
          replica.group != ClusterMap.CONTROLLER || (record != null && !record.settled());
      return needsAll && unreachedBy(own) > 0 && members().anyMatch(this::reachesMore);
    }

    boolean reachesMore(Member member) {
      return member.fitness.fit() && unreachedBy(member.load) < unreachedBy(own);
    }

    boolean reachesAsMany(Member member) {
      return unreachedBy(member.load) <= unreachedBy(own);
    }

    long unreachedBy(NodeLoad node) {
      return node.unreached().stream().filter(replica.members()::includes).count();
    }

    double ownWork() {
      return workOf(own.groups() - handoversUnderWay(receiver -> true), own.fitness());
    }

    /** Not every reason for which a member doesn't stand shows here, so all get their turn. */
    Optional<Member> best(Predicate<Member> eligible) {
      return members()
          .filter(member -> leadership.upToDate(member.id) && eligible.test(member))
          .min(
              Comparator.comparingInt((Member member) -> leadership.failedTransfersTo(member.id))
                  .thenComparing(member -> member.fitness.reason())
                  .thenComparingLong(member -> unreachedBy(member.load))
                  .thenComparing(member -> !member.likely || !isConnected(member.load))
                  .thenComparing(member -> !reachedByClients.test(member.id))
                  .thenComparing(member -> member.load.resting())
                  .thenComparing(member -> !leadership.holders().filled(member.id))
                  .thenComparingDouble(Member::work));
    }

    Stream<Member> members() {
      return replica.members().voters().stream()
          .filter(voter -> voter != peers.selfId() && !cachedMap.isOut(voter) && peers.live(voter))
          .map(this::describe);
    }

    Member describe(long voter) {
      NodeLoad there = peers.healthOf(voter).load();
      Fitness fitness = peers.fitnessOf(voter);
      if (peers.linkFault() != Reason.NONE) {
        // By this node's links all are unfit, so it goes by whether their data arrives anywhere.
        fitness = there.supply().uplinkBytesPerS() > 0 ? there.fitness() : own.fitness();
      }
      return new Member(
          voter,
          fitness,
          there,
          workOf(there.groups() + handoversUnderWay(receiver -> receiver == voter) + 1, fitness),
          leadership.roundTripTicks(voter) <= MAX_ROUND_TRIP_TICKS);
    }

    boolean handOverIfSteady(Member member) {
      boolean steady = leadership.healthyTicks(member.id) >= STEADY_TICKS;
      if (steady) {
        handOver(member, 0);
      }
      return steady;
    }

    void lend(Member member, CoverageMark mark) {
      mark.reached();
      LOG.info(
          "Lending group {} to {}, of weight {} against {} here: {}",
          replica.group,
          peers.addressOf(member.id),
          member.fitness.weight(),
          own.fitness().weight(),
          own.fitness().fit() ? "it has less work" : own.fitness().reason().text());
      OwnerState owner = replicas.ownerState(replica);
      if (owner != null && owner.takesCommand()) {
        // The next owner resumes log time at the last entry, so record the present time.
        owner.propose(new Command.Tick(), applied -> {});
      }
      handOver(member, own.fitness().slow() ? MAX_DRAIN_MS : 2 * own.putMs());
    }

    void handOver(Member member, int drainMs) {
      attempts.put(replica.group, new Attempt(replica.term(), member.id, clockMs.getAsLong()));
      leadership.transferTo(member.id, Math.min(drainMs, MAX_DRAIN_MS) / Ticks.TICK_MS);
    }
  }

  /** Neither end's count of groups shows these yet. */
  private int handoversUnderWay(LongPredicate to) {
    int count = 0;
    for (Map.Entry<Integer, Attempt> each : attempts.entrySet()) {
      Replica replica = replicas.get(each.getKey());
      if (replica != null && replica.leads() && !replica.serving()) {
        count += to.test(each.getValue().receiver) ? 1 : 0;
      }
    }
    return count;
  }

  private static double workOf(int groups, Fitness fitness) {
    return (double) groups / fitness.weight();
  }

  private static int lastingPutMs(NodeLoad node) {
    return Math.min(node.putMs(), node.latestPutMs());
  }

  /** Its wait alone falls to nothing between two ranges, even if it is saturated. */
  private static int worstPutMs(NodeLoad node) {
    int putMs = node.groups() == 0 ? 0 : Math.max(node.putMs(), node.latestPutMs());
    return Math.max(putMs, node.syncMs());
  }

  /** The put window bounds a put's time in the node, so the rest of a queue shows as its wait. */
  private static boolean isSaturated(NodeLoad node) {
    int putMs = lastingPutMs(node);
    return putMs > Load.FULL_MS && Math.max(putMs, node.waitMs()) > SATURATED_MS;
  }

  private static boolean hasRoom(NodeLoad node) {
    return Math.max(node.waitMs(), worstPutMs(node)) < Load.FULL_MS;
  }

  private boolean isIdle() {
    return clockMs.getAsLong() - lastPutMs > IDLE_MS;
  }

  /**
   * Hundreds of handshakes take a node seconds, and must be over before puts wait for them. Once it
   * is no longer cold, the readouts that it lacks are those that have stopped putting.
   */
  private boolean isConnected(NodeLoad there) {
    int needed = there.cold() ? readoutCount : readoutCount * 3 / 4 - FEW_CLIENTS;
    return isIdle() || there.clients() >= needed;
  }
}
