package org.evbuf.simulator.check;

import static org.evbuf.simulator.world.Violation.Rule.INTERNAL;
import static org.evbuf.simulator.world.Violation.Rule.SAVED_ONCE_ACKNOWLEDGED;

import java.util.HashMap;
import java.util.Map;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Lineage;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Response;
import org.evbuf.server.peer.Packet;
import org.evbuf.server.peer.PeerMessage;
import org.evbuf.server.raft.Generation;
import org.evbuf.server.raft.RaftMessage;
import org.evbuf.simulator.world.Host;
import org.evbuf.simulator.world.Network;
import org.evbuf.simulator.world.Violation;

/**
 * Checks in what nodes say to each other that a term has one owner, that a node votes once in it,
 * and that a commit rests on a majority.
 */
public final class ReplicationRules implements Network.Tap {

  /** From here a run with {@code --full-after} may give up half-built events. */
  private static final int NEARLY_FULL_PERMILLE = 850;

  private record Term(long lineage, int group, long term) {}

  private record Ballot(long lineage, int group, long term, long voter) {}

  private final Checker checker;
  private final int followersNeeded;

  /** By group and node, the last index that it acknowledged. */
  private final Map<Integer, Map<Long, Long>> ackedThrough = new HashMap<>();

  private final Map<Term, Long> owners = new HashMap<>();
  private final Map<Ballot, Long> votes = new HashMap<>();

  public ReplicationRules(Checker checker, int replicas) {
    followersNeeded = replicas / 2;
    this.checker = checker;
  }

  /** Another cluster is formed, which starts its terms and indexes afresh. */
  public void forgetCluster() {
    ackedThrough.clear();
    owners.clear();
    votes.clear();
  }

  /**
   * A disk is carried over from another simulation, and its commits rest on what was said there.
   */
  public void takeAcksOf(ReplicationRules other) {
    other.ackedThrough.forEach(
        (group, acks) -> acks.forEach((node, index) -> onAck(group, node, index)));
  }

  private void onAck(int group, long node, long index) {
    ackedThrough.computeIfAbsent(group, first -> new HashMap<>()).merge(node, index, Math::max);
  }

  /**
   * A node that has just been given an older disk may forget that it stood, if no peer heard it.
   * Only the process that cast such a vote could count it, so it binds once that node has won.
   */
  public void onRollback(long node) {
    votes
        .entrySet()
        .removeIf(
            vote ->
                vote.getKey().voter == node
                    && vote.getValue() == node
                    && owners.getOrDefault(
                            new Term(
                                vote.getKey().lineage, vote.getKey().group, vote.getKey().term),
                            0L)
                        != node);
  }

  @Override
  public void onSend(Host from, Host to, Object message) {
    // A node that shares no group and is cut off from the others tells only clients how full it is.
    if (message instanceof Response response
        && response.reply() instanceof Reply.Answers answers
        && answers.fillPermille() >= NEARLY_FULL_PERMILLE) {
      checker.onFull();
    } else if (message instanceof Packet packet) {
      if (packet.health().fillPermille() >= NEARLY_FULL_PERMILLE) {
        checker.onFull();
      }
      for (PeerMessage each : packet.messages()) {
        if (each instanceof PeerMessage.Raft raft) {
          hear(packet.lineage(), packet.from().id(), packet.to(), raft.group(), raft.message());
        } else if (each instanceof PeerMessage.Pressure pressure) {
          pressure.shares().stream()
              .filter(share -> share.level().fillWithin()[0] >= NEARLY_FULL_PERMILLE)
              .forEach(share -> checker.onShareFull(share.run()));
        }
      }
    }
  }

  void hear(long from, long to, int group, RaftMessage message) {
    hear(Lineage.FIRST.id(), from, to, group, message);
  }

  /** A salvaged controller may found groups again that it has forgotten, with the same terms. */
  private void hear(long lineage, long from, long to, int group, RaftMessage message) {
    if (message instanceof RaftMessage.Heartbeat heartbeat) {
      requireOne(owners, new Term(lineage, group, message.term()), from, "owners");
      requireOne(votes, new Ballot(lineage, group, message.term(), from), from, "votes");
      requireMajority(group, heartbeat.commit());
    } else if (message instanceof RaftMessage.Ack ack) {
      onAck(group, from, ack.index());
    } else if (message instanceof RaftMessage.VoteRequest request && !request.pre()) {
      requireOne(votes, new Ballot(lineage, group, message.term(), from), from, "votes");
    } else if (message instanceof RaftMessage.VoteReply reply && reply.granted() && !reply.pre()) {
      requireOne(votes, new Ballot(lineage, group, message.term(), from), to, "votes");
    }
  }

  /** The controller's group and a salvaged one begin with a single member, which needs nobody. */
  private void requireMajority(int group, long commit) {
    if (group != ClusterMap.CONTROLLER
        && Generation.ofIndex(commit) == 0
        && commit > Generation.start(0).index()
        && ackedThrough.getOrDefault(group, Map.of()).values().stream()
                .filter(index -> index >= commit)
                .count()
            < followersNeeded) {
      throw new Violation(
          SAVED_ONCE_ACKNOWLEDGED, "group %d committed %d without a majority", group, commit);
    }
  }

  private static <K> void requireOne(Map<K, Long> seen, K key, long node, String what) {
    Long earlier = seen.putIfAbsent(key, node);
    if (earlier != null && earlier != node) {
      throw new Violation(INTERNAL, "%s has two %s: %d and %d", key, what, earlier, node);
    }
  }
}
