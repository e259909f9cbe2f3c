package org.evbuf.server.request;

import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.Runs;
import org.evbuf.server.admission.WorkerQueue;
import org.evbuf.server.admission.WorkerQueue.Rung;
import org.evbuf.server.events.ClaimSelector;
import org.evbuf.server.replica.OwnerState;
import org.evbuf.server.replica.Replicas;
import org.evbuf.server.support.CoverageMark;
import org.jspecify.annotations.Nullable;

/**
 * Which of this node's events come next for the workers that want the same ones. That is the
 * oldest, unless it has left memory and the node has no time to spare. Then <em>fresh</em> events,
 * which are still in memory, go first, or one backlog would send every later event to the disk too.
 * The oldest still go once a second, so none starves.
 */
final class ClaimOrder {
  /**
   * @param fresh whether the group's older events are passed over
   * @param ageMs what workers compare nodes by. It is 0 for a backlog that has to wait
   */
  record Next(@Nullable OwnerState owner, boolean fresh, Rung rung, long ageMs) {
    static final Next NONE = new Next(null, false, Rung.MEMORY, 0);
  }

  private final Queue queue;
  private final Optional<Runs> runs;
  private final Replicas replicas;
  private final WorkerQueue workers;
  private final LongSupplier clockMs;
  private long oldestWentMs = Long.MIN_VALUE / 2;

  ClaimOrder(
      Queue queue,
      Optional<Runs> runs,
      Replicas replicas,
      WorkerQueue workers,
      LongSupplier clockMs) {
    this.queue = queue;
    this.runs = runs;
    this.replicas = replicas;
    this.workers = workers;
    this.clockMs = clockMs;
  }

  Next next(boolean suspects) {
    Next oldest = earliest(false, selector -> selector.oldestSinceMs(queue, runs, suspects));
    if (oldest.owner == null
        || oldest.owner.selector.oldestIsFresh(queue, runs, suspects)
        || clockMs.getAsLong() - oldestWentMs >= WorkerQueue.SLOWEST_GAP_MS) {
      return oldest;
    } else if (workers.servesOldestFirst()) {
      return new Next(oldest.owner, false, Rung.DISK, oldest.ageMs);
    }
    Next fresh =
        queue == Queue.READY
            ? earliest(true, selector -> selector.freshSinceMs(runs, suspects))
            : Next.NONE;
    return fresh.owner != null ? fresh : new Next(oldest.owner, false, Rung.DISK, 0);
  }

  void onClaimed(Next next) {
    if (next.fresh && next.owner != null) {
      CoverageMark.BACKLOG_PASSED.reachedIn(next.owner.replica.group);
    } else {
      oldestWentMs = clockMs.getAsLong();
    }
  }

  private Next earliest(boolean fresh, ToLongFunction<ClaimSelector> sinceMsOf) {
    OwnerState earliest = null;
    long earliestMs = Long.MAX_VALUE;
    for (OwnerState owner : replicas.ownerStates()) {
      long sinceMs = sinceMsOf.applyAsLong(owner.selector);
      if (sinceMs < earliestMs && !owner.awaitsOrders()) {
        earliest = owner;
        earliestMs = sinceMs;
      }
    }
    return earliest == null
        ? Next.NONE
        : new Next(earliest, fresh, Rung.MEMORY, Math.max(0, clockMs.getAsLong() - earliestMs));
  }
}
