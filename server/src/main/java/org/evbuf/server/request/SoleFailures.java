package org.evbuf.server.request;

import static org.evbuf.server.events.LastFailure.NEVER;

import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;
import org.evbuf.protocol.Queue;
import org.evbuf.server.events.Command;
import org.evbuf.server.events.LastFailure;
import org.evbuf.server.peer.FailureGossip;
import org.evbuf.server.peer.PeerMessage.Sighting;
import org.evbuf.server.peer.PeerTable;
import org.evbuf.server.replica.EventReplica;
import org.evbuf.server.replica.OwnerState;
import org.evbuf.server.replica.Replicas;

/**
 * Shows that an event is at fault when its group has no other on which a worker could prove itself.
 * One of the workers that failed on it must have finished some event, and no filter may have failed
 * on any other since. A worker that has broken fails on whatever it gets, in any group, so news of
 * failures goes to every node.
 *
 * <p>A node that catches up late sees finishes and failures in the wrong order. So what it has seen
 * only singles the event out, which must then fail again with no other failing.
 */
final class SoleFailures {
  private final LongSupplier clockMs;
  private final FailureGossip gossip;
  private final Replicas replicas;

  /** By group, the time of the last failure that this node has seen as its owner. */
  private final Map<Integer, Long> notedMs = new HashMap<>();

  /** By group, since when its failing event has seemed to be the only one. */
  private final Map<Integer, Long> singledOutMs = new HashMap<>();

  SoleFailures(LongSupplier clockMs, PeerTable peers, Replicas replicas) {
    this.clockMs = clockMs;
    gossip = peers.failures;
    this.replicas = replicas;
  }

  void tick() {
    long nowMs = clockMs.getAsLong();
    for (OwnerState owner : replicas.ownerStates()) {
      int group = owner.replica.group;
      long atMs = owner.replica.events().lastFailure().atMs();
      if (atMs > notedMs.getOrDefault(group, NEVER)) {
        notedMs.put(group, atMs);
        noteIfSole(owner.replica);
        gossip.hear(new Sighting(group, nowMs - atMs, 0), nowMs);
      }
    }
  }

  /** Whether the claim's event should go to quarantine if this claim fails too. */
  boolean singlesOut(EventReplica replica, Command.Claim claim) {
    LastFailure last = replica.events().lastFailure();
    long sinceMs = singledOutMs.getOrDefault(replica.group, NEVER);
    return claim.queue() == Queue.READY
        && last.isLastTry(claim)
        && last.atMs() > sinceMs
        && sinceMs > otherFailedMs(replica);
  }

  private void noteIfSole(EventReplica replica) {
    long otherFailedMs = otherFailedMs(replica);
    if (singledOutMs.getOrDefault(replica.group, NEVER) <= otherFailedMs
        && replica.events().lastFailure().workers().stream()
            .anyMatch(worker -> finishedAfter(worker, otherFailedMs))) {
      singledOutMs.put(replica.group, clockMs.getAsLong());
    }
  }

  private long otherFailedMs(EventReplica replica) {
    return Math.max(
        replica.events().lastFailure().otherAtMs(), gossip.failedElsewhereMs(replica.group));
  }

  private boolean finishedAfter(long worker, long timeMs) {
    return replicas.ofEvents().stream()
        .anyMatch(replica -> replica.events().finishedMs(worker) > timeMs);
  }
}
