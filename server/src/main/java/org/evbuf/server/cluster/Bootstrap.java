package org.evbuf.server.cluster;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Gap;
import org.evbuf.protocol.Membership;
import org.evbuf.protocol.NodeReport;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.evbuf.server.config.NodeSettings;
import org.evbuf.server.controller.MapMachine;
import org.evbuf.server.controller.Planner;
import org.evbuf.server.maintenance.Checkpointer;
import org.evbuf.server.peer.PeerMessage;
import org.evbuf.server.peer.PeerTable;
import org.evbuf.server.raft.Generation;
import org.evbuf.server.replica.EventReplica;
import org.evbuf.server.replica.Replica;
import org.evbuf.server.replica.Replicas;
import org.evbuf.server.support.Refusals;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The two things that only an operator may start: a cluster, and a new generation of a group that
 * has lost its majority.
 */
public final class Bootstrap {
  private static final Logger LOG = LoggerFactory.getLogger(Bootstrap.class);

  /** A node that has just started gives its seeds this long to tell it of a cluster. */
  private static final long LISTEN_MS = 500;

  private final NodeSettings settings;
  private final LongSupplier clockMs;
  private final RandomGenerator random;
  private final MapMachine cachedMap;
  private final PeerTable peers;
  private final SeedAddresses seedAddresses;
  private final Replicas replicas;
  private final Checkpointer checkpointer;

  private final long startMs;
  private final Map<Integer, Long> askingSinceMs = new HashMap<>();

  public Bootstrap(
      NodeSettings settings,
      LongSupplier clockMs,
      RandomGenerator random,
      MapMachine cachedMap,
      PeerTable peers,
      SeedAddresses seedAddresses,
      Replicas replicas,
      Checkpointer checkpointer) {
    this.settings = settings;
    this.clockMs = clockMs;
    this.random = random;
    this.cachedMap = cachedMap;
    this.peers = peers;
    this.seedAddresses = seedAddresses;
    this.replicas = replicas;
    this.checkpointer = checkpointer;

    startMs = clockMs.getAsLong();
  }

  public void form(ClusterMap.Shape shape, Consumer<Reply> caller) {
    if (cachedMap.map().clusterId() != 0) {
      caller.accept(
          Refusals.invalid(
              "the node is already in cluster " + Long.toHexString(cachedMap.map().clusterId())));
    } else if (clockMs.getAsLong() - startMs < LISTEN_MS) {
      caller.accept(Refusals.STARTING);
    } else {
      ClusterMap.Node founder =
          new ClusterMap.Node(peers.selfId(), settings.address(), settings.zone(), false);
      cachedMap.adopt(Planner.found(random.nextLong(1, Long.MAX_VALUE), shape, founder));
      replicas.followMap();
      checkpointer.request(() -> caller.accept(new Reply.Done()));
    }
  }

  /** Adds what an operator needs to choose a founder, or to find survivors that have moved. */
  public Reply.Description describe(NodeReport report) {
    return new Reply.Description(report, settings.seeds(), seedAddresses.all(), peers.contacts());
  }

  public void salvage(Request.Salvage order, Consumer<Reply> caller) {
    int group = order.group();
    ClusterMap.Group record = group < 0 ? null : cachedMap.group(group);
    if (record == null) {
      caller.accept(Refusals.invalid("the cluster has no group " + group));
      return;
    }
    Replica replica = replicas.getOrBlank(group);
    Membership members = replica.blank() ? record.members() : replica.members();
    LongPredicate votes =
        voter ->
            (voter == peers.selfId() || peers.live(voter))
                && !order.voteless().contains(voter)
                && !replica.rollbackGuard().diverged(voter);
    boolean electable = members.voters().contains(peers.selfId()) && members.isQuorum(votes);
    boolean diverged = replica.rollbackGuard().trust() == NodeReport.Trust.DIVERGED;
    if (replica.installing() || clockMs.getAsLong() - startMs < 4 * LISTEN_MS) {
      caller.accept(Refusals.STARTING);
    } else if (replica.blank()
        && members.voters().stream().filter(peers::live).anyMatch(votes::test)) {
      caller.accept(
          Refusals.invalid(
              "this node has nothing of group " + group + ", and a node that may have answers"));
    } else if (replica.blank() && !askedLongEnough(group, members)) {
      caller.accept(
          new Reply.Busy(Answer.NO_MAJORITY, "the node is looking for the group's replicas"));
    } else if (replica.leader() != 0 || (!replica.blank() && !diverged && electable)) {
      caller.accept(
          Refusals.invalid("group " + group + " has a majority, so there is nothing to give up"));
    } else {
      carryOnAlone(replica, record, order.holders(), caller);
    }
  }

  private void carryOnAlone(
      Replica replica, ClusterMap.Group record, List<Long> holders, Consumer<Reply> caller) {
    List<Long> survivors =
        Stream.concat(Stream.of(peers.selfId()), holders.stream()).distinct().toList();
    long generation =
        Generation.ofSalvage(
            Math.max(
                Generation.ofTerm(replica.term()), Generation.ofIndex(record.members().index())),
            peers.selfId(),
            survivors,
            record.members().all(),
            cachedMap.map().nodes().stream().map(ClusterMap.Node::id).toList());
    if (generation > Generation.LAST) {
      caller.accept(
          Refusals.invalid(
              "group "
                  + replica.group
                  + " has been salvaged too often: dump its nodes, and form a new cluster"));
      return;
    }
    LOG.warn("giving up the lost replicas of group {}, on an operator's order", replica.group);
    replica.salvage(generation, survivors);
    replicas.relist();
    List<Gap> gaps =
        replica instanceof EventReplica heir ? heir.events().lastSalvage().gaps() : List.of();
    checkpointer.request(() -> caller.accept(new Reply.Gaps(gaps)));
  }

  /**
   * A node outside a group isn't in touch with its voters, so their silence means nothing until it
   * has asked.
   */
  private boolean askedLongEnough(int group, Membership members) {
    long nowMs = clockMs.getAsLong();
    members
        .voters()
        .forEach(voter -> peers.send(voter, new PeerMessage.WantMap(cachedMap.map().version())));
    askingSinceMs.values().removeIf(sinceMs -> nowMs - sinceMs > 4 * LISTEN_MS);
    return nowMs - askingSinceMs.computeIfAbsent(group, first -> nowMs) >= 2 * LISTEN_MS;
  }
}
