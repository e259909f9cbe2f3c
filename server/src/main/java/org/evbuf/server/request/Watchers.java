package org.evbuf.server.request;

import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.evbuf.protocol.Reply;
import org.evbuf.server.session.ClientSession;

/**
 * The workers that wait at this node for one queue's events. Only as many are woken as the events
 * need, so idle workers cost nothing and don't all claim at once. They are woken in turn, whatever
 * they ask for, because a worker that takes events may never finish them.
 */
final class Watchers {
  /** A woken worker that hasn't come by then has gone elsewhere. */
  private static final long PROMISE_MS = 20;

  /** Each worker is given its own round trip on top, up to this, or near ones would always win. */
  private static final long MAX_ROUND_TRIP_MS = 100;

  /** Each further wake shortens the wait less, and costs a claim in vain. */
  private static final long MAX_WAKES_PER_EVENT = 4;

  /** A worker between two claims has no watch here, but counts as a watcher for this long. */
  private static final long RECENT_MS = 5000;

  private record Watch(int wanted, long untilMs, Consumer<Reply> caller) {}

  private record Promise(int events, long untilMs) {}

  /** What outlasts a link's watches. */
  private static final class Worker {
    /** Its place in line. It goes to the back when it is woken, unless it then finds nothing. */
    long place;

    long placeBeforeWaking;

    long wokenMs = Long.MIN_VALUE / 2;

    /** The least time from waking it to its claim, or -1 until it has come in time. */
    long roundTripMs = -1;

    Worker(long place) {
      this.place = place;
      placeBeforeWaking = place;
    }
  }

  private final Map<ClientSession, Watch> parked = new LinkedHashMap<>();
  private final Map<ClientSession, Promise> woken = new LinkedHashMap<>();

  private final Map<ClientSession, Worker> workers = new HashMap<>();
  private long nextPlace;

  /** When each link last came, the least recent first. */
  private final Map<ClientSession, Long> visitedMs = new LinkedHashMap<>();

  boolean anyParked() {
    return !parked.isEmpty();
  }

  /** How many links wait here or have lately come, less the one that asks. */
  int others() {
    return Math.max(0, Math.max(parked.size(), visitedMs.size()) - 1);
  }

  void visit(ClientSession session, long nowMs) {
    woken.remove(session);
    visitedMs.remove(session);
    visitedMs.put(session, nowMs);
  }

  /** A visit that is a claim. It is {@code inVain} if no event waits here. */
  void onClaim(ClientSession session, boolean inVain, long nowMs) {
    visit(session, nowMs);
    Worker worker = workers.get(session);
    if (worker == null) {
      return;
    }
    worker.place = inVain ? worker.placeBeforeWaking : worker.place;
    worker.placeBeforeWaking = worker.place;
    long tookMs = nowMs - worker.wokenMs;
    if (tookMs <= MAX_ROUND_TRIP_MS) {
      worker.roundTripMs = worker.roundTripMs < 0 ? tookMs : Math.min(worker.roundTripMs, tookMs);
    }
  }

  void park(
      ClientSession session,
      int wanted,
      long untilMs,
      Consumer<Reply> caller,
      Supplier<Reply> offer) {
    Watch older = parked.remove(session);
    if (older != null) {
      older.caller.accept(offer.get());
    }
    workers.computeIfAbsent(session, first -> new Worker(nextPlace++));
    parked.put(session, new Watch(wanted, untilMs, caller));
  }

  void wake(Reply.Offer offer, long nowMs) {
    woken.values().removeIf(promise -> promise.untilMs < nowMs);

    // Events that are still here show that woken workers are busy elsewhere, so wake more of them.
    long spare =
        offer.events() * Math.min(1 + offer.oldestAgeMs() / PROMISE_MS, MAX_WAKES_PER_EVENT);
    for (Promise promise : woken.values()) {
      spare -= promise.events;
    }
    while (spare > 0 && anyParked()) {
      ClientSession session = firstInLine();
      Watch watch = Objects.requireNonNull(parked.get(session));
      if (watch.wanted > spare && !woken.isEmpty()) {
        // It might get here first, and take the events of those whose turn came before.
        return;
      }
      Worker worker = workerOf(session);
      worker.wokenMs = nowMs;
      woken.put(
          session, new Promise(watch.wanted, nowMs + PROMISE_MS + Math.max(0, worker.roundTripMs)));
      endWatch(session, offer);
      spare -= watch.wanted;
    }
  }

  /** Tells one watcher of events elsewhere. */
  void wakeOne(Reply.Offer offer) {
    endWatch(firstInLine(), offer);
  }

  private void endWatch(ClientSession session, Reply.Offer offer) {
    Worker worker = workerOf(session);
    worker.placeBeforeWaking = worker.place;
    worker.place = nextPlace++;
    Objects.requireNonNull(parked.remove(session)).caller.accept(offer);
  }

  private ClientSession firstInLine() {
    return Collections.min(parked.keySet(), Comparator.comparingLong(each -> workerOf(each).place));
  }

  private Worker workerOf(ClientSession session) {
    return Objects.requireNonNull(workers.get(session));
  }

  void expire(long nowMs, Supplier<Reply> offer) {
    for (Iterator<Watch> all = parked.values().iterator(); all.hasNext(); ) {
      Watch watch = all.next();
      if (watch.untilMs <= nowMs) {
        watch.caller.accept(offer.get());
        all.remove();
      }
    }
    for (Iterator<Long> oldest = visitedMs.values().iterator();
        oldest.hasNext() && nowMs - oldest.next() > RECENT_MS; ) {
      oldest.remove();
    }
  }

  void forget(ClientSession session) {
    parked.remove(session);
    workers.remove(session);
    woken.remove(session);
    visitedMs.remove(session);
  }
}
