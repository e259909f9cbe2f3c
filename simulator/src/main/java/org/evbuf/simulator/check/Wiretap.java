package org.evbuf.simulator.check;

import static org.evbuf.simulator.world.Violation.Rule.INTERNAL;

import java.util.HashMap;
import java.util.Map;
import org.evbuf.server.core.Packet;
import org.evbuf.server.core.PeerMessage;
import org.evbuf.server.core.Vitals;
import org.evbuf.server.raft.RaftMessage;
import org.evbuf.simulator.world.Host;
import org.evbuf.simulator.world.Network;
import org.evbuf.simulator.world.Violation;

/** Checks in what nodes say to each other that a term has one owner, and a node one vote in it. */
public final class Wiretap implements Network.Tap {
  private record Term(int group, long term) {}

  private record Ballot(int group, long term, long voter) {}

  private final Checker checker;
  private final Map<Term, Long> owners = new HashMap<>();
  private final Map<Ballot, Long> votes = new HashMap<>();

  public Wiretap(Checker checker) {
    this.checker = checker;
  }

  @Override
  public void onSend(Host from, Object message) {
    if (message instanceof Packet packet) {
      if (packet.vitals().intake() != Vitals.Intake.ALL) {
        checker.onFull();
      }
      for (PeerMessage each : packet.messages()) {
        if (each instanceof PeerMessage.Raft raft) {
          hear(packet.from().id(), packet.to(), raft.group(), raft.message());
        }
      }
    }
  }

  private void hear(long from, long to, int group, RaftMessage message) {
    if (message instanceof RaftMessage.Heartbeat) {
      requireOne(owners, new Term(group, message.term()), from, "owners");
    } else if (message instanceof RaftMessage.VoteRequest request && !request.pre()) {
      requireOne(votes, new Ballot(group, message.term(), from), from, "votes");
    } else if (message instanceof RaftMessage.VoteReply reply && reply.granted() && !reply.pre()) {
      requireOne(votes, new Ballot(group, message.term(), from), to, "votes");
    }
  }

  private static <K> void requireOne(Map<K, Long> seen, K key, long node, String what) {
    Long earlier = seen.putIfAbsent(key, node);
    if (earlier != null && earlier != node) {
      throw new Violation(INTERNAL, "%s has two %s: %d and %d", key, what, earlier, node);
    }
  }
}
