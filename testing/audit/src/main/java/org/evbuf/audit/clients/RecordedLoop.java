package org.evbuf.audit.clients;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import org.evbuf.audit.history.Entry;
import org.evbuf.audit.history.Event;
import org.evbuf.audit.history.History;
import org.evbuf.audit.history.Interval;
import org.evbuf.audit.history.Offer;
import org.evbuf.client.Claim;
import org.evbuf.client.EvbufClient;
import org.evbuf.client.EvbufException;
import org.evbuf.client.Outcome;
import org.evbuf.client.Verdict;
import org.evbuf.client.WorkOptions;
import org.evbuf.client.WorkerLoop;
import org.evbuf.protocol.Action.Kind;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Queue;

/**
 * The client's own worker loop, as a filter. Its claims enter the history with the longest hold as
 * their lease, because the loop promises to renew them for that long.
 */
final class RecordedLoop implements WorkerLoop.Listener {
  private static final int SLOTS = 8;
  private static final int HELD_PER_SLOT = 3;
  private static final int LEASE_MS = 3000;
  private static final int LONGEST_HOLD_MS = 60_000;

  private final History history;
  private final EventSource eventSource;
  private final AtomicInteger handlers = new AtomicInteger();
  private final Map<Long, Entry.Claim> unanswered = new ConcurrentHashMap<>();
  private final WorkerLoop loop;
  private volatile boolean stopping;

  RecordedLoop(EvbufClient client, History history, EventSource eventSource) {
    this.history = history;
    this.eventSource = eventSource;
    WorkOptions options =
        WorkOptions.of(Queue.READY, SLOTS)
            .withLease(Duration.ofMillis(LEASE_MS))
            .withLongestHold(Duration.ofMillis(LONGEST_HOLD_MS))
            .withListener(this);
    loop = client.work(options, this::handle);
  }

  /** Returns once the loop has ended. */
  void stop() {
    stopping = true;
    loop.close();
    forbid(!unanswered.isEmpty(), "STOP: no outcome for " + unanswered.values());
  }

  private Verdict handle(Claim claim) throws InterruptedException {
    forbid(handlers.incrementAndGet() > SLOTS, "SLOTS: more handlers than slots");
    try {
      Offer offer = JavaDriver.offer(claim);
      unanswered.put(
          claim.token(),
          new Entry.Claim(since(claim.sentNanos()), Queue.READY, LONGEST_HOLD_MS, offer));
      forbid(unanswered.size() > HELD_PER_SLOT * SLOTS, "SLOTS: too many events are held");
      ThreadLocalRandom random = ThreadLocalRandom.current();
      Thread.sleep(random.nextInt(random.nextInt(20) == 0 ? 3 * LEASE_MS : 100));
      if (eventSource.isUndecodable(eventOf(claim))) {
        return Verdict.RELEASE;
      }
      return random.nextInt(8) == 0
          ? Verdict.keep(Recorder.streamOf(Kind.KEEP, claim.token()))
          : Verdict.DELETE;
    } finally {
      handlers.decrementAndGet();
    }
  }

  @Override
  public void onOutcome(Claim claim, Kind kind, Outcome outcome, long sentNanos) {
    long token = claim.token();
    String stream = Recorder.streamOf(kind, token);
    history.add(
        new Entry.Act(since(sentNanos), kind, eventOf(claim), token, stream, outcome.answer()));
    if (outcome.answer() == Answer.FINISHED) {
      // The loop can resend for longer than the retry window, so an earlier send may have worked.
      history.add(
          new Entry.Act(since(sentNanos), kind, eventOf(claim), token, stream, Answer.UNKNOWN));
    }
    if (kind == Kind.RENEW || kind == Kind.GIVE_BACK) {
      return;
    }
    Entry.Claim held = unanswered.remove(token);
    if (held == null) {
      forbid(true, "VERDICT: a second outcome for " + claim);
    } else if (Recorder.worthRepeating(outcome.answer())) {
      // It has given the verdict up, and with it the renewals.
      boolean overdue = held.when().mayBeOlder(LONGEST_HOLD_MS, since(sentNanos));
      boolean mayGiveUp =
          stopping || overdue || (kind == Kind.RELEASE && outcome.answer() == Answer.UNKNOWN);
      forbid(!mayGiveUp, "VERDICT: given up early with %s for %s".formatted(outcome, claim));
      history.add(new Entry.Claim(held.when(), held.queue(), LEASE_MS, held.offer()));
    } else {
      history.add(held);
    }
  }

  @Override
  public void onClaimFailure(EvbufException failure) {
    // Expected in every outage.
  }

  private static Event eventOf(Claim claim) {
    return new Event(claim.run(), claim.event());
  }

  private Interval since(long nanos) {
    return history.since(history.usAt(nanos));
  }

  private void forbid(boolean broken, String what) {
    if (broken) {
      history.add(new Entry.Stall(history.since(history.nowUs()), what));
    }
  }
}
