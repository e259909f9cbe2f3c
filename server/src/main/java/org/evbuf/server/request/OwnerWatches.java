package org.evbuf.server.request;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.evbuf.server.peer.PeerTable;
import org.evbuf.server.replica.Replica;
import org.evbuf.server.replica.Replicas;

/**
 * The clients that wait to hear of a group's next owner. Hundreds of readouts miss an owner at the
 * same moment, and their polling would swamp the very nodes that are electing one.
 */
public final class OwnerWatches {
  private record Watch(long knownTerm, long untilMs, Consumer<Reply> caller) {}

  private final LongSupplier clockMs;
  private final PeerTable peers;
  private final Replicas replicas;

  /** By group, the oldest first. */
  private final Map<Integer, Deque<Watch>> watches = new TreeMap<>();

  public OwnerWatches(LongSupplier clockMs, PeerTable peers, Replicas replicas) {
    this.clockMs = clockMs;
    this.peers = peers;
    this.replicas = replicas;
  }

  /** The group's owner, as far as this node knows. One that isn't serving doesn't name itself. */
  public Reply ownerOf(int group) {
    Replica replica = replicas.get(group);
    long owner = replica == null || (replica.leads() && !replica.serving()) ? 0 : replica.leader();
    return new Reply.Owner(replica == null ? 0 : replica.term(), owner, peers.addressOf(owner));
  }

  void await(Request.AwaitOwner request, Consumer<Reply> caller) {
    Watch watch =
        new Watch(request.knownTerm(), clockMs.getAsLong() + Request.AwaitOwner.WAIT_MS, caller);
    if (isDue(request.group(), watch)) {
      caller.accept(ownerOf(request.group()));
    } else {
      watches.computeIfAbsent(request.group(), group -> new ArrayDeque<>()).add(watch);
    }
  }

  /** Call in every turn. */
  void answerDue() {
    if (!watches.isEmpty()) {
      watches.forEach(
          (group, waiting) -> {
            while (!waiting.isEmpty() && isDue(group, waiting.element())) {
              waiting.remove().caller.accept(ownerOf(group));
            }
          });
      watches.values().removeIf(Deque::isEmpty);
    }
  }

  private boolean isDue(int group, Watch watch) {
    Replica replica = replicas.get(group);
    if (replica == null || replica.serving() || clockMs.getAsLong() >= watch.untilMs) {
      return true;
    }
    return !replica.leads()
        && replica.leader() != 0
        && replica.term() > watch.knownTerm
        && replica.log().termAt(replica.commit()) == replica.term();
  }
}
