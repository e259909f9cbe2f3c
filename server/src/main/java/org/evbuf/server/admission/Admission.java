package org.evbuf.server.admission;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.evbuf.server.admission.PutHandler.IfNew;
import org.evbuf.server.metrics.PutDelay;
import org.evbuf.server.peer.NodeHealth;
import org.evbuf.server.replica.DiskPriority;
import org.evbuf.server.replica.OwnerState;
import org.evbuf.server.session.ClientSession;
import org.evbuf.server.session.PutCredit;
import org.evbuf.server.store.Store;
import org.evbuf.server.support.ByteLimits;
import org.evbuf.server.support.CoverageMark;
import org.jspecify.annotations.Nullable;

/**
 * Decides what a node works on when it can't do everything. Calls that need no room never come
 * here, or pass at once. Puts enter the log within a window, and otherwise wait in their group's
 * {@link PutQueue}; {@link PutCredit} keeps most of a backlog in the clients; claims and reads get
 * their share from {@link ReadThrottle}. If an overload lasts, whole events are shed.
 */
public final class Admission {

  /**
   * An overloaded node narrows its window to this many milliseconds of puts, plus a few syncs,
   * because claims and deletes commit only after the puts ahead of them.
   */
  private static final int NARROW_WINDOW_MS = 15;

  /**
   * A node that is behind grants credit for this many milliseconds of puts. Most of them then wait
   * here, where the queue can put a late readout's fragments ahead of an early one's.
   */
  private static final int CREDIT_MS = 200;

  private static final int MAX_WAIT_MS = 10_000;
  private static final int BEHIND_MS = 500;

  /**
   * A node is overloaded once puts have, for {@link #OVERLOADED_AFTER_MS}, been entering the log
   * with this share of their time to the deadline already spent.
   */
  private static final double LATE = 0.3;

  private static final int OVERLOADED_AFTER_MS = 1000;
  private static final double LATENESS_WEIGHT = 1.0 / 64;

  /** An overloaded node sheds a range whose put has spent this share of its time waiting. */
  private static final double SHED_AT = 0.75;

  /** A put that has spent this share of its time is refused, so the answer beats the deadline. */
  private static final double REFUSE_AT = 0.9;

  public final ReadThrottle reads;
  public final LoadWarning warning = new LoadWarning();
  private final ByteLimits limits;
  private final LongSupplier clockMs;
  private final Store store;
  private final PutDelay putDelay;
  private final PutHandler puts;
  private final IntFunction<Reply> notServing;
  private final PutCredit credit = new PutCredit();
  private final List<PutQueue> queues = new ArrayList<>();
  private long waitingBytes;
  private final SavingRate rate = new SavingRate();
  private long behindUntilMs;

  /** The smoothed part of their time that puts had spent when they entered. */
  private double lateness;

  private long enteredMs;
  private long inTimeMs;

  /** {@code notServing} gives the answer for a group that this node has stopped serving. */
  public Admission(
      ByteLimits limits,
      LongSupplier clockMs,
      Store store,
      PutDelay putDelay,
      PutHandler puts,
      IntFunction<Reply> notServing) {
    this.limits = limits;
    this.clockMs = clockMs;
    this.store = store;
    this.putDelay = putDelay;
    this.notServing = notServing;
    this.puts = puts;
    reads = new ReadThrottle(limits, putDelay, clockMs);
  }

  /**
   * Passes a put to the {@link PutHandler} at once if there is room and none waits before it.
   * Otherwise it is queued, and {@link #admit} passes it on when commits have made room.
   */
  public void put(
      ClientSession session, OwnerState owner, Request.Put request, Consumer<Reply> caller) {
    admitPuts();
    PutQueue queue = queueOf(owner);
    ArrivedPut put = new ArrivedPut(session, request, caller, clockMs.getAsLong());
    credit.onPut(session.account, put.bytes, request.age().waitedMs());
    queue.register(put);
    if (!puts.needsRoom(queue, request)
        || (queue.next() == null && nodeHasRoom() && groupHasRoom(queue, put))) {
      enter(queue, put, IfNew.STORE);
    } else if (waitingBytes + put.bytes > limits.maxWaitingPuts()) {
      enter(queue, put, IfNew.RETRY);
    } else {
      CoverageMark.PUT_WAITED.reached();
      putDelay.onQueued();
      behindUntilMs = put.arrivedMs + BEHIND_MS;
      put.retain(store);
      queue.add(put);
      countWaiting(put.session, put.bytes);
    }
  }

  public void compare(
      ClientSession session, OwnerState owner, Request.Compare request, Consumer<Reply> caller) {
    PutQueue queue = queueOf(owner);
    if (overloaded() && request.age().waitedMs() > request.age().leftMs()) {
      queue.shedUnsent(request, clockMs.getAsLong());
    }
    puts.compare(queue, request, reply -> caller.accept(withCredit(session, reply)));
  }

  /** Lets in whatever there is now room for. Call it in every turn. */
  public void admit() {
    queues.removeIf(this::dismissIfNotServing);
    admitPuts();
    reads.admit();
  }

  public void tick() {
    putDelay.tick();
    credit.tick();
    reads.tick(overloaded());
    rate.tick(clockMs.getAsLong(), store.activity().lastSyncMs());
    long nowMs = clockMs.getAsLong();
    lateness = nowMs - enteredMs > OVERLOADED_AFTER_MS ? 0 : lateness;
    inTimeMs = lateness < LATE ? nowMs : inTimeMs;
    warning.tick(nowMs);
    queues.removeIf(this::dismissIfNotServing);
    for (PutQueue queue : queues) {
      queue.forgetShedBefore(nowMs);
      PutQueue.Range next = queue.next();
      if (next != null) {
        warning.sample(next.first(), nowMs);
      }
      for (ArrivedPut put :
          queue.removeIf(
              each -> each.timeSpent(nowMs) > REFUSE_AT || nowMs - each.arrivedMs > MAX_WAIT_MS)) {
        boolean late = put.timeSpent(nowMs) > REFUSE_AT;
        enterAfterWait(queue, put, late ? IfNew.REFUSE : IfNew.RETRY);
      }
    }
  }

  public void forget(ClientSession session) {
    if (session.waitingPutBytes > 0) {
      for (PutQueue queue : queues) {
        queue.removeIf(put -> put.session.equals(session)).forEach(put -> drop(queue, put));
      }
    }
  }

  private void admitPuts() {
    while (waitingBytes > 0 && nodeHasRoom()) {
      PutQueue queue = nextQueue();
      if (queue == null) {
        return;
      }
      ArrivedPut put = queue.removeNext();
      if (overloaded() && put.timeSpent(clockMs.getAsLong()) > SHED_AT) {
        queue.shed(put, clockMs.getAsLong());
      }
      enterAfterWait(queue, put, IfNew.STORE);
    }
  }

  /** Of the groups that have room, the one whose range comes first. */
  private @Nullable PutQueue nextQueue() {
    PutQueue chosen = null;
    PutQueue.Range oldest = null;
    for (PutQueue queue : queues) {
      PutQueue.Range next = queue.next();
      if (next != null
          && (oldest == null || PutQueue.Range.ORDER.compare(next, oldest) < 0)
          && groupHasRoom(queue, next.first())) {
        chosen = queue;
        oldest = next;
      }
    }
    return chosen;
  }

  /** A stuck group's bytes don't count, so that it holds up no other group. */
  private boolean nodeHasRoom() {
    long nowMs = clockMs.getAsLong();
    long bytesInLog = 0;
    for (PutQueue queue : queues) {
      bytesInLog += queue.stuck(nowMs) ? 0 : queue.bytesInLog();
    }
    return bytesInLog < windowBytes() && DiskPriority.PUTS.admitted(store);
  }

  private long windowBytes() {
    long narrowBytes = Math.max(limits.minPutWindow(), rate.bytesFor(NARROW_WINDOW_MS));
    return overloaded() ? Math.min(narrowBytes, limits.putWindow()) : limits.putWindow();
  }

  /**
   * True also when the group has nothing in the log: no commit would then make room, so the put
   * goes on to be stored or refused.
   */
  private boolean groupHasRoom(PutQueue queue, ArrivedPut put) {
    if (!queue.owner.lasts()) {
      return false;
    } else if (queue.bytesInLog() == 0) {
      return true;
    }
    NodeHealth health = queue.owner.health();
    return queue.bytesInLog() < limits.groupPutWindow()
        && (health.intake() != NodeHealth.Intake.ALL
            || queue.owner.replicasHaveRoom(health, put.bytes));
  }

  private void enterAfterWait(PutQueue queue, ArrivedPut put, IfNew ifNew) {
    enter(queue, put, ifNew);
    countWaiting(put.session, -put.bytes);
    put.release();
  }

  private void enter(PutQueue queue, ArrivedPut put, IfNew ifNew) {
    enteredMs = clockMs.getAsLong();
    lateness += LATENESS_WEIGHT * (Math.min(1, put.timeSpent(enteredMs)) - lateness);
    put.appendedBytes =
        puts.put(put.session, queue, put.request, ifNew, reply -> answer(queue, put, reply));
    if (put.appendedBytes == PutHandler.NO_ENTRY) {
      queue.forget(put);
    } else {

      queue.onAppended(put, enteredMs);
    }
  }

  private void answer(PutQueue queue, ArrivedPut put, Reply reply) {
    if (put.appendedBytes != PutHandler.NO_ENTRY) {
      queue.onLeftLog(put, clockMs.getAsLong());
      if (reply instanceof Reply.Answers) {
        long tookMs = clockMs.getAsLong() - put.arrivedMs + put.queuedInClientMs();
        putDelay.onPut(tookMs, queue.owner.msSinceFollowersChosen());
        warning.sample(put, clockMs.getAsLong());
        reads.onPut(put.appendedBytes);
        rate.onSaved(put.bytes);
      }
    }
    put.caller.accept(withCredit(put.session, reply));
  }

  private Reply withCredit(ClientSession session, Reply reply) {
    if (!(reply instanceof Reply.Answers answers)) {
      return reply;
    }
    // With a standing credit, light readouts would run many ranges ahead of heavy ones.
    int standingBytes = behind() ? 0 : limits.standingCredit();
    long budgetBytes =
        Math.max(
            behind() ? limits.minSharedCredit() : limits.putWindow(),
            Math.min(rate.bytesFor(CREDIT_MS), limits.crowdedPuts()));
    return answers.withCredit(credit.grant(session.account, standingBytes, budgetBytes));
  }

  private boolean dismissIfNotServing(PutQueue queue) {
    if (queue.owner.lasts()) {
      return false;
    }
    for (ArrivedPut put : queue.removeIf(any -> true)) {
      drop(queue, put);
      put.caller.accept(notServing.apply(put.request.group()));
    }
    return true;
  }

  private void drop(PutQueue queue, ArrivedPut put) {
    queue.forget(put);
    countWaiting(put.session, -put.bytes);
    put.release();
  }

  private void countWaiting(ClientSession session, int bytes) {
    waitingBytes += bytes;
    session.waitingPutBytes += bytes;
    long allowedBytes = session.account.creditBytes + (long) limits.creditOverrun();
    session.pause(waitingBytes > limits.crowdedPuts() && session.waitingPutBytes > allowedBytes);
  }

  private boolean behind() {
    return clockMs.getAsLong() < behindUntilMs || lateness >= LATE;
  }

  private boolean overloaded() {
    return lateness >= LATE && clockMs.getAsLong() - inTimeMs >= OVERLOADED_AFTER_MS;
  }

  private PutQueue queueOf(OwnerState owner) {
    for (PutQueue queue : queues) {
      if (queue.owner.equals(owner)) {
        return queue;
      }
    }
    PutQueue queue = new PutQueue(owner);
    queues.add(queue);
    return queue;
  }
}
