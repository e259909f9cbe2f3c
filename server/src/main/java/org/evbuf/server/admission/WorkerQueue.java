package org.evbuf.server.admission;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.evbuf.protocol.Reply;
import org.evbuf.server.scheduler.Load;
import org.evbuf.server.session.ClientSession;
import org.evbuf.server.support.ByteLimits;
import org.evbuf.server.support.CoverageMark;
import org.evbuf.server.support.Refusals;

/**
 * Claims and reads, which get what puts leave over. The payload that may be on its way to workers
 * shrinks with the node's {@link Load#room}, to nothing on a saturated node. That lets a burst
 * pass. If the load lasts longer than a burst, or brings far more, workers get more bytes than
 * readouts bring, whatever the room, or the buffer would fill as well. Once it is full they don't
 * yield at all, since only their deletes can let puts in.
 */
public final class WorkerQueue {
  /** For how long workers may get less than readouts bring. They make that up within as long. */
  private static final int YIELD_MS = 5_000;

  /**
   * The same for a saturated node. The last puts of a burst are its latest, and serving workers
   * beside them would lengthen their wait. See journal/relief.md.
   */
  private static final int SATURATED_YIELD_MS = 7_000;

  /** Above 1, so that a backlog shrinks even in a lasting overload. */
  private static final double SHARE_OF_PUTS = 1.25;

  /** A worker is then told to ask again, and can do so at a node with more room. */
  private static final int MAX_WAIT_MS = 250;

  /** Workers that were turned away come back within this time, if they still want anything. */
  private static final int PATIENCE_MS = 1_000;

  /** A node that only follows has no puts that earn workers a share, so they also get this pace. */
  private static final int SLOWEST_DELIVERY_GAP_MS = 100;

  private static final int MAX_WAITING_CALLS = 16_384;

  private record Waiting(
      ClientSession session, Runnable call, Consumer<Reply> caller, long sinceMs) {}

  /** Payload that has been promised to a worker, and not yet sent. */
  private static final class Delivery {
    final long sinceMs;
    long bytes;

    Delivery(long sinceMs, long bytes) {
      this.sinceMs = sinceMs;
      this.bytes = bytes;
    }
  }

  private final ByteLimits limits;
  private final Load load;
  private final LongSupplier clockMs;
  private final Deque<Waiting> waiting = new ArrayDeque<>();
  private final Deque<Delivery> deliveries = new ArrayDeque<>();
  private long deliveryBytes;

  /** How much less than their share workers have got since {@link #owedSinceMs}. */
  private long owedBytes;

  private long owedSinceMs;
  private long lastDeliveryMs;
  private long lastWaitedMs = Long.MIN_VALUE / 2;
  private boolean claimsOutlastHandlers;
  private boolean yields = true;
  private boolean full;

  WorkerQueue(ByteLimits limits, Load load, LongSupplier clockMs) {
    this.limits = limits;
    this.load = load;
    this.clockMs = clockMs;
  }

  /** Runs a claim or a read when its turn comes, or after a while tells its caller to ask again. */
  public void submit(ClientSession session, Runnable call, Consumer<Reply> caller) {
    if (hasRoom()) {
      call.run();
    } else if (waiting.size() < MAX_WAITING_CALLS) {
      waiting.add(new Waiting(session, call, caller, clockMs.getAsLong()));
    } else {
      caller.accept(Refusals.OVERLOADED);
    }
  }

  /** Counts the payload of a claim or a read as on its way, until the result has been called. */
  public Consumer<Reply> deliver(long payloadBytes, Consumer<Reply> caller) {
    if (owedBytes <= payloadBytes && fitsRoom()) {
      owedSinceMs = clockMs.getAsLong();
    }
    owedBytes = Math.max(fitsRoom() ? 0 : -limits.workerWindow(), owedBytes - payloadBytes);
    Delivery delivery = new Delivery(clockMs.getAsLong(), payloadBytes);
    lastDeliveryMs = delivery.sinceMs;
    // Workers that are served only out of their share still want more than there is room for.
    lastWaitedMs = fitsRoom() ? lastWaitedMs : lastDeliveryMs;
    deliveries.add(delivery);
    deliveryBytes += payloadBytes;
    return reply -> {
      end(delivery);
      caller.accept(reply);
    };
  }

  /** The same for the claim of a filter that takes at least so long over an event. */
  public Consumer<Reply> deliver(long payloadBytes, long handlerMs, Consumer<Reply> caller) {
    long sinceMs = clockMs.getAsLong();
    return deliver(
        payloadBytes,
        reply -> {
          claimsOutlastHandlers = clockMs.getAsLong() - sinceMs > handlerMs;
          caller.accept(reply);
        });
  }

  private void end(Delivery delivery) {
    deliveryBytes -= delivery.bytes;
    delivery.bytes = 0;
  }

  /**
   * Whether workers are short of their share, and quicker commits would mend that. They wouldn't
   * for a farm that is away, or that spends most of its time on the events.
   */
  boolean heldUpByCommits() {
    return !yields && owedBytes > 0 && claimsOutlastHandlers;
  }

  void onPut(int bytes) {
    owedBytes += (long) (SHARE_OF_PUTS * bytes);
  }

  void admit() {
    while (!waiting.isEmpty() && open()) {
      Waiting next = waiting.remove();
      if (!next.session.closed()) {
        next.call.run();
      }
    }
  }

  /** Whether a further call would run at once. */
  public boolean hasRoom() {
    return waiting.isEmpty() && open();
  }

  /** They count as waiting calls do, toward the time after which workers no longer yield. */
  public void onWatchersKeptWaiting() {
    lastWaitedMs = clockMs.getAsLong();
  }

  /** {@code anyGroupFull} is whether a group that the node owns refuses new events for space. */
  void tick(boolean anyGroupFull) {
    full = anyGroupFull;
    long nowMs = clockMs.getAsLong();
    lastWaitedMs = waiting.isEmpty() ? lastWaitedMs : nowMs;
    if (nowMs - lastWaitedMs > PATIENCE_MS) {
      owedBytes = 0;
      owedSinceMs = nowMs;
    }
    int yieldMs = load.waitMs() > Load.FULL_MS ? SATURATED_YIELD_MS : YIELD_MS;
    // Workers may catch up in the midst of an overload, which is no new burst.
    yields =
        (yields || load.hasRoomToSpare())
            && nowMs - owedSinceMs < yieldMs
            && owedBytes < SHARE_OF_PUTS * limits.yieldedPuts();
    while (!waiting.isEmpty() && nowMs - waiting.element().sinceMs >= MAX_WAIT_MS) {
      CoverageMark.WORKERS_YIELDED.reached();
      waiting.remove().caller.accept(Refusals.OVERLOADED);
    }
    // A group that can't commit its claims must not hold up those of the others.
    while (!deliveries.isEmpty()
        && (deliveries.element().bytes == 0
            || nowMs - deliveries.element().sinceMs >= 2 * MAX_WAIT_MS)) {
      end(deliveries.remove());
    }
  }

  private boolean open() {
    return fitsRoom() || ((full || (!yields && owed())) && deliveryBytes < limits.workerWindow());
  }

  private boolean owed() {
    return owedBytes > 0 || clockMs.getAsLong() - lastDeliveryMs >= SLOWEST_DELIVERY_GAP_MS;
  }

  private boolean fitsRoom() {
    // Squared, as a node that is nearly saturated can serve a whole farm with a few claims at a
    // time.
    double room = load.room();
    return deliveryBytes < room * room * limits.workerWindow();
  }
}
