package org.evbuf.server.request;

import static org.evbuf.server.events.LastFailure.NEVER;

import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import org.evbuf.protocol.Queue;
import org.evbuf.server.events.Command;
import org.evbuf.server.events.LastFailure;
import org.evbuf.server.peer.NewsRelay;
import org.evbuf.server.peer.PeerMessage;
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
  private final NewsRelay relay;
  private final Replicas replicas;

  /** The two groups of the cluster in which filters failed last, and when. */
  private final Map<Long, Long> failedMs = new HashMap<>();

  /** By group, the time of the last failure that this node has seen as its owner. */
  private final Map<Integer, Long> notedMs = new HashMap<>();

  /** By group, since when its failing event has seemed to be the only one. */
  private final Map<Integer, Long> singledOutMs = new HashMap<>();

  SoleFailures(LongSupplier clockMs, PeerTable peers, Replicas replicas) {
    this.clockMs = clockMs;
    relay = new NewsRelay(clockMs, peers, PeerMessage.FilterFailed::new);
    this.replicas = replicas;
  }

  void tick(List<Long> toTell) {
    for (OwnerState owner : replicas.ownerStates()) {
      int group = owner.replica.group;
      long atMs = owner.replica.events().lastFailure().atMs();
      if (atMs > notedMs.getOrDefault(group, NEVER)) {
        notedMs.put(group, atMs);
        noteIfSole(owner.replica);
        hear(new Sighting(group, clockMs.getAsLong() - atMs, 0));
      }
    }
    relay.tell(toTell);
  }

  /** The two groups that failed last tell any owner when another than its own did. */
  void hear(Sighting failure) {
    long knownMs = failedMs.size() < 2 ? NEVER : Collections.min(failedMs.values());
    if (relay.takeIfNews(failure, failedMs.getOrDefault(failure.subject(), knownMs))) {
      failedMs.put(failure.subject(), clockMs.getAsLong() - failure.agoMs());
      if (failedMs.size() > 2) {
        failedMs.values().remove(knownMs);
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
    return failedMs.entrySet().stream()
        .filter(group -> group.getKey() != replica.group)
        .mapToLong(Map.Entry::getValue)
        .reduce(replica.events().lastFailure().otherAtMs(), Math::max);
  }

  private boolean finishedAfter(long worker, long timeMs) {
    return replicas.ofEvents().stream()
        .anyMatch(replica -> replica.events().finishedMs(worker) > timeMs);
  }
}
