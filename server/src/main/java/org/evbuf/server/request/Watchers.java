package org.evbuf.server.request;

import java.util.Collections;
import java.util.Comparator;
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
 * need, so idle workers cost nothing and don't all claim at once.
 */
final class Watchers {
  /**
   * A woken worker that hasn't come by then has gone elsewhere. The more events wait, the longer it
   * is given, since waking others for them costs more messages.
   */
  private static final long MIN_PROMISE_MS = 5;

  private static final long MAX_PROMISE_MS = 20;

  private static final long MAX_WAKES_PER_EVENT = 4;
  private static final long RECENT_MS = 5000;

  private record Watch(int wanted, long untilMs, Consumer<Reply> caller) {}

  private record Promise(int events, long untilMs) {}

  private final Map<ClientSession, Watch> parked = new LinkedHashMap<>();
  private final Map<ClientSession, Promise> woken = new LinkedHashMap<>();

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
    parked.put(session, new Watch(wanted, untilMs, caller));
  }

  void wake(Reply.Offer offer, long nowMs) {
    woken.values().removeIf(promise -> promise.untilMs < nowMs);
    long promiseMs = Math.min(MAX_PROMISE_MS, MIN_PROMISE_MS + offer.events() - 1);
    // Events that are still here show that woken workers are busy elsewhere, so wake more of them.
    long spare =
        offer.events() * Math.min(1 + offer.oldestAgeMs() / promiseMs, MAX_WAKES_PER_EVENT);
    for (Promise promise : woken.values()) {
      spare -= promise.events;
    }
    while (spare > 0 && anyParked()) {
      ClientSession session = wantsMost();
      Watch watch = Objects.requireNonNull(parked.remove(session));
      woken.put(session, new Promise(watch.wanted, nowMs + promiseMs));
      watch.caller.accept(offer);
      spare -= watch.wanted;
    }
  }

  /** Tells one watcher of events elsewhere. */
  void wakeOne(Reply.Offer offer) {
    Objects.requireNonNull(parked.remove(wantsMost())).caller.accept(offer);
  }

  /** Of those that want the most events, the one that has waited longest. */
  private ClientSession wantsMost() {
    return Collections.max(
            parked.entrySet(), Comparator.comparingInt(entry -> entry.getValue().wanted))
        .getKey();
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
    woken.remove(session);
    visitedMs.remove(session);
  }
}
