package org.evbuf.client.core;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.net.Link;

/**
 * Carries one group's errands to its owner. An errand is queued, in flight, or resting before it is
 * sent again; nothing here waits for another group.
 */
final class Route implements Sweeper.Chore {
  private static final int MAX_WINDOW_BYTES = 8 << 20;
  private static final int MIN_WINDOW_BYTES = 64 << 10;
  private static final int LAST_MOMENTS_MS = 100;
  private static final int SLOW_MS = 1000;

  private static final int CROWD = 2;

  /** A batch that is unanswered after this much of its time is compared with what is saved. */
  private static final int COMPARE_AT_PERCENT = 60;

  final OwnerSearch search;

  /** As the owner last gave it. */
  int fillPermille;

  private final Context context;
  private final Alarm alarm;
  private final Runnable turn = this::onTurn;
  private final long lastMomentsMs;

  /** Apart from puts, so that the deletes which make room never wait behind them. */
  private final Deque<Errand> light = new ArrayDeque<>();

  private final Deque<Errand> heavy = new ArrayDeque<>();

  /** In flight or resting, oldest first. Both count against the window. */
  private final Set<Attempt> attempts = new LinkedHashSet<>();

  private long attemptBytes;

  /** No errand here has an earlier deadline. */
  private long firstDeadlineMs = Alarm.NEVER;

  private int windowBytes = MAX_WINDOW_BYTES;

  /** {@code newSearch} is given what to run when it finds an owner. */
  Route(Context context, Function<Runnable, OwnerSearch> newSearch) {
    this.context = context;
    this.alarm = new Alarm(context.loop, this::advance);
    this.lastMomentsMs = Math.min(LAST_MOMENTS_MS, context.timeoutMs() / 10);
    this.search = newSearch.apply(this::onOwnerFound);
  }

  void submit(Errand errand) {
    if (context.closed()) {
      errand.giveUp(Context.CLOSED);
      return;
    }
    firstDeadlineMs = Math.min(idle() ? Alarm.NEVER : firstDeadlineMs, errand.deadlineMs);
    if (!(heavy.peekLast() instanceof PutBatch waiting && waiting.absorb(errand))) {
      queueOf(errand).add(errand);
    }
    context.sweeper.add(this);
    advance();
  }

  /** Sends what can be sent, and looks for the owner if it is missing or slow. */
  void advance() {
    if (idle()) {
      search.rest();
      return;
    }
    long nowMs = context.nowMs();
    if (search.found()) {
      while (!light.isEmpty()) {
        send(light.remove(), nowMs);
      }
      while (hasPutsToSend() && search.owner().window.admits(turn)) {
        send(heavy.remove(), nowMs);
      }
    }
    if (!search.found() || overdue(nowMs)) {
      alarm.ringBy(search.search(nowMs));
    } else {
      search.rest();
    }
  }

  @Override
  public boolean sweep(long nowMs) {
    // In an overload thousands of routes are swept, and nearly all have nothing to change.
    long compareByMs = nowMs + context.timeoutMs() * (100 - COMPARE_AT_PERCENT) / 100;
    if (compareByMs >= firstDeadlineMs) {
      attempts.forEach(attempt -> compareIfDue(attempt.errand, compareByMs));
      heavy.forEach(errand -> compareIfDue(errand, compareByMs));
    }
    if (nowMs >= firstDeadlineMs) {
      expire(nowMs, search::trouble);
    }
    if (attempts.stream().anyMatch(attempt -> !attempt.peer.equals(search.owner()))) {
      rerouteFromFormerOwners(nowMs);
    }
    advance();
    return !idle();
  }

  private void compareIfDue(Errand errand, long compareByMs) {
    if (errand.deadlineMs <= compareByMs && errand instanceof PutBatch batch && !batch.compared()) {
      // An owner that only comes in the last moments could not have saved it, full or not.
      Comparison comparison = batch.compare(batch.deadlineMs - lastMomentsMs);
      firstDeadlineMs = Math.min(firstDeadlineMs, comparison.deadlineMs);
      light.add(comparison);
    }
  }

  @Override
  public void close() {
    expire(Alarm.NEVER, () -> Context.CLOSED);
  }

  /**
   * A node's cost goes by messages, and sparse event numbers make one of each fragment. So, as in
   * Nagle's algorithm, a small batch waits and grows while others are unanswered: the busier the
   * owner, the fewer messages.
   */
  private boolean gathering() {
    return heavy.size() == 1
        && heavy.peek() instanceof PutBatch last
        && last.small()
        && attempts.stream().filter(attempt -> attempt.inFlight).limit(CROWD).count() == CROWD;
  }

  private boolean hasPutsToSend() {
    return !heavy.isEmpty() && attemptBytes < windowBytes && !gathering();
  }

  private void onTurn() {
    if (search.found() && hasPutsToSend()) {
      send(heavy.remove(), context.nowMs());
    }
    advance();
  }

  private boolean idle() {
    return attempts.isEmpty() && light.isEmpty() && heavy.isEmpty();
  }

  private boolean overdue(long nowMs) {
    return search.owner().quietMs() >= context.roundTrip.overdueMs()
        || (!attempts.isEmpty()
            && nowMs - attempts.iterator().next().sentMs >= context.roundTrip.overdueMs());
  }

  private Deque<Errand> queueOf(Errand errand) {
    return errand.bytes() == 0 ? light : heavy;
  }

  private void send(Errand errand, long nowMs) {
    if (errand instanceof PutBatch batch && !batch.dropAnswered()) {
      return;
    }
    if (errand.risksDoubt() && errand.deadlineMs - nowMs < leastTimeMs(errand)) {
      if (errand instanceof PutBatch batch
          && !batch.comparisonEnded()
          && nowMs < batch.deadlineMs - lastMomentsMs) {
        send(batch.compareAndEnd(), nowMs);
      } else {
        errand.giveUp("the group's owner was not ready in time");
      }
      return;
    }
    Attempt attempt = new Attempt(errand, search.owner(), nowMs);
    attempts.add(attempt);
    attemptBytes += attempt.bytes;
    attempt.peer.window.take(attempt.bytes);
    attempt.id = attempt.peer.send(errand.request(), attempt);
  }

  /** With less time than this left, sending would only turn a refusal into doubt. */
  private long leastTimeMs(Errand errand) {
    long answerMs =
        errand.bytes() == 0
            ? 0
            : Math.min(2 * context.roundTrip.usualMs(), context.timeoutMs() / 2);
    return Math.max(lastMomentsMs, answerMs);
  }

  private void onOwnerFound() {
    rerouteFromFormerOwners(context.nowMs());
    alarm.ringSoon();
  }

  /**
   * A former owner that is alive redirects each request in a moment, which leaves no doubt. So only
   * overdue requests are given up on.
   */
  private void rerouteFromFormerOwners(long nowMs) {
    List<Attempt> newestLast = List.copyOf(attempts);
    for (int i = newestLast.size() - 1; i >= 0; i--) {
      Attempt attempt = newestLast.get(i);
      boolean overdue = Math.max(nowMs - attempt.sentMs, attempt.peer.quietMs()) >= Peer.OVERDUE_MS;
      if (!attempt.peer.equals(search.owner()) && (overdue || !attempt.inFlight)) {
        attempt.abandon();
        queueOf(attempt.errand).addFirst(attempt.errand);
      }
    }
  }

  private void expire(long nowMs, Supplier<String> trouble) {
    for (Attempt attempt : List.copyOf(attempts)) {
      if (attempt.errand.deadlineMs <= nowMs) {
        attempt.abandon();
        attempt.errand.giveUp(trouble.get());
      }
    }
    for (Deque<Errand> queue : List.of(light, heavy)) {
      List<Errand> late = queue.stream().filter(errand -> errand.deadlineMs <= nowMs).toList();
      if (!late.isEmpty()) {
        queue.removeIf(errand -> errand.deadlineMs <= nowMs);
        late.forEach(errand -> errand.giveUp(trouble.get()));
      }
    }
  }

  /** One send of an errand, and the rest that follows it if the owner is busy. */
  private final class Attempt implements Peer.Handler {
    final Errand errand;
    final Peer peer;
    final long sentMs;
    final int bytes;
    long id;
    boolean inFlight = true;

    Attempt(Errand errand, Peer peer, long sentMs) {
      this.errand = errand;
      this.peer = peer;
      this.sentMs = sentMs;
      this.bytes = errand.bytes();
    }

    @Override
    public void onReply(Reply reply) {

      if (reply instanceof Reply.Owner hint && !confirms(hint)) {
        rest();
      } else if (errand.onReply(reply)) {
        onAnswered();
        finish();
      } else {
        onTurnedAway(reply);
        rest();
      }
      if (reply instanceof Reply.Owner hint) {
        search.hear(peer, hint);
      }
      advance();
    }

    @Override
    public void onLost(Link.Ending ending, String reason) {
      if (ending == Link.Ending.BROKEN) {
        errand.doubt();
      }
      if (ending == Link.Ending.DENIED && errand.refuse(Answer.DENIED, reason)) {
        finish();
      } else {
        rest();
      }
      alarm.ringSoon();
    }

    private void onAnswered() {
      if (bytes > 0) {
        windowBytes = Math.min(MAX_WINDOW_BYTES, windowBytes + bytes);
        long nowMs = context.nowMs();
        peer.window.onAccepted(bytes);
        context.roundTrip.record(nowMs - sentMs);
        if (nowMs - sentMs > SLOW_MS) {
          peer.window.onOverload(sentMs, nowMs);
        }
      }
    }

    private void onTurnedAway(Reply reply) {
      if (bytes > 0) {
        windowBytes = Math.max(MIN_WINDOW_BYTES, windowBytes / 2);
        if (reply instanceof Reply.Busy busy && busy.ifItLasts() == Answer.FULL) {
          peer.window.onOverload(sentMs, context.nowMs());
        }
      }
    }

    /** Whether the hint is the very answer that the errand wants, and no redirect. */
    private boolean confirms(Reply.Owner hint) {
      return hint.address().equals(peer.address) && errand.seeksOwner();
    }

    void abandon() {
      if (inFlight) {
        peer.forget(id);
        errand.doubt();
      }
      finish();
    }

    private void land() {
      if (inFlight) {
        inFlight = false;
        peer.window.giveBack(bytes);
      }
    }

    private boolean finish() {
      land();
      boolean held = attempts.remove(this);
      attemptBytes -= held ? bytes : 0;
      return held;
    }

    private void rest() {
      land();
      context.loop.schedule(
          errand.nextBackoffMs(),
          () -> {
            if (finish()) {
              queueOf(errand).addFirst(errand);
              advance();
            }
          });
    }
  }
}
