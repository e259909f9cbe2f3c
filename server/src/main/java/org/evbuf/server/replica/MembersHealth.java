package org.evbuf.server.replica;

import java.util.List;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.evbuf.protocol.Limits;
import org.evbuf.protocol.Membership;
import org.evbuf.server.peer.NodeHealth;
import org.evbuf.server.peer.PeerTable;
import org.evbuf.server.raft.Leadership;
import org.evbuf.server.raft.RaftLog;
import org.evbuf.server.store.Room;
import org.evbuf.server.store.Space;
import org.evbuf.server.store.Store;

/** What an owner knows of the condition and the room of its group's nodes. */
public final class MembersHealth {
  private final Store store;
  private final PeerTable peers;
  private final EventReplica replica;

  MembersHealth(ReplicaEnvironment node, EventReplica replica) {
    store = node.store();
    peers = node.peers();
    this.replica = replica;
  }

  /** The worst condition among the nodes of the group's replicas that are neither dead nor sick. */
  NodeHealth ofAll() {
    Membership members = replica.members();
    NodeHealth worst = NodeHealth.UNKNOWN;
    for (long voter : members.voters()) {
      worst = worst.worst(healthOf(voter));
    }
    for (long learner : members.learners()) {
      worst = worst.worst(healthOf(learner));
    }
    return worst;
  }

  /**
   * The members that take entries. One that has stopped doing so, or is about to, needs the group's
   * state, which fits it only once the group has drained. So it must not hold that up, unless a
   * majority needs it.
   */
  private Stream<Long> following() {
    Leadership<StoredEntry> leadership = replica.leadership();
    Membership members = replica.members();
    Stream<Long> all = Stream.concat(members.voters().stream(), members.learners().stream());
    LongPredicate follows =
        member ->
            member == peers.selfId()
                || (leadership != null
                    && !leadership.stuck(member)
                    && !peers.healthOf(member).overfull());
    return members.isQuorum(follows) ? all.filter(follows::test) : all;
  }

  /** As {@link #ofAll}, of the members that take entries. */
  public NodeHealth ofFollowing() {
    return following().map(this::healthOf).reduce(NodeHealth.UNKNOWN, NodeHealth::worst);
  }

  List<Long> answering() {
    return following()
        .filter(member -> member == peers.selfId() || (peers.live(member) && !peers.sick(member)))
        .toList();
  }

  /** Only a node that refuses new events tells what it has left. */
  NodeHealth.Grantable grantable(RoomLedger ledger) {
    return ofFollowing()
        .shortage()
        .map(NodeHealth.Shortage::grantable)
        .orElseGet(() -> new NodeHealth.Grantable(ledger.grantableRoom(), Room.NONE));
  }

  private NodeHealth healthOf(long member) {
    if (member != peers.selfId() && peers.sick(member)) {
      return NodeHealth.UNKNOWN;
    }
    NodeHealth health = peers.healthOf(member);
    return lags(member) && replica.members().isQuorum(this::keepsUp)
        ? health.withoutCredits()
        : health;
  }

  /** Such a follower refuses entries, and catches up as it frees its room. */
  private boolean lags(long member) {
    return member != peers.selfId()
        && peers.healthOf(member).collectsTooSlowly(2L * store.sizes().segmentBytes());
  }

  private boolean keepsUp(long voter) {
    return voter == peers.selfId() || (peers.live(voter) && !peers.sick(voter) && !lags(voter));
  }

  public long uncommittedBytes() {
    RaftLog<StoredEntry> log = replica.log();
    return log.bytesBetween(log.commit(), log.lastIndex());
  }

  /** Whether every replica is sure to have room for this much more. */
  public boolean haveRoom(NodeHealth health, int bytes) {
    long uncommitted = uncommittedBytes();
    return uncommitted + bytes
        <= (uncommitted == 0
            ? health.entryBytes()
            : Math.min(health.creditBytes(), creditOfAbsentVoters()));
  }

  /**
   * If another voter fails, one that is away must take all that is uncommitted when it returns. It
   * has the room that it had when it left, and at least that of {@link Space#admitBlocking}.
   */
  private long creditOfAbsentVoters() {
    long leastBytes = Math.min(Limits.MAX_BATCH_BYTES, store.sizes().segmentBytes() / 2);
    long bytes = Long.MAX_VALUE;
    for (long voter : replica.members().voters()) {
      bytes = Math.min(bytes, Math.max(leastBytes, peers.lastCreditOf(voter)));
    }
    return bytes;
  }
}
