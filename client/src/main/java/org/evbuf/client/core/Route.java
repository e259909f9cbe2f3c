package org.evbuf.client.core;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Limits;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.net.Link;
import org.jspecify.annotations.Nullable;

/**
 * Carries one group's errands to its owner. An errand is queued, in flight, or resting before it is
 * sent again; nothing here waits for another group.
 */
final class Route implements Sweeper.Chore, SendWindow.Sender {
  private static final int LAST_MOMENTS_MS = 100;

  /** An owner whose link holds is not replaced sooner, so there is no point in asking. */
  private static final int EARLIEST_ELECTION_MS = 200;

  /**
   * A batch that is unanswered for this long no longer takes the credit of the node's other groups.
   */
  private static final int STUCK_MS = 1000;

  /** A batch that is unanswered after this much of its time is compared with what is saved. */
  private static final int COMPARE_AT_PERCENT = 60;

  final OwnerSearch search;

  /** As the owner last gave it. */
  int fillPermille;

  final Context context;
  private final Alarm alarm;

  private final long lastMomentsMs;

  /** Apart from puts, so that the deletes which make room never wait behind them. */
  private final Deque<Errand> light = new ArrayDeque<>();

  private final Deque<Errand> heavy = new ArrayDeque<>();

  /** In flight or resting, oldest first. */
  private final Set<Attempt> attempts = new LinkedHashSet<>();

  /** Of the batches that are stuck or resting. A standing credit of them stops the group's puts. */
  private long stalledBytes;

  /** No errand here has an earlier deadline. */
  private long firstDeadlineMs = Alarm.NEVER;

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
    queueOf(errand).add(errand);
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
      if (!heavy.isEmpty()) {
        search.owner().window.offer(this);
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
    for (Attempt attempt : attempts) {
      if (nowMs - attempt.sentMs < STUCK_MS) {
        break;
      }
      attempt.stall();
    }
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

  /** How long answers take, if two requests or more are waiting for theirs; otherwise 0. */
  long busyMs() {
    if (attempts.size() + heavy.size() < 2) {
      return 0;
    }
    long oldestMs = attempts.isEmpty() ? 0 : context.nowMs() - attempts.iterator().next().sentMs;
    return Math.max(oldestMs, context.roundTrip.usualMs());
  }

  @Override
  public @Nullable Errand next(SendWindow window) {
    if (search.found()
        && search.owner().window.equals(window)
        && stalledBytes < Limits.STANDING_CREDIT_BYTES) {
      for (Errand errand : heavy) {
        if (!(errand instanceof PutBatch batch && batch.awaitsComparison())) {
          return errand;
        }
      }
    }
    return null;
  }

  @Override
  public void send(Errand next) {
    heavy.remove(next);
    send(next, context.nowMs());
  }

  private boolean idle() {
    return attempts.isEmpty() && light.isEmpty() && heavy.isEmpty();
  }

  private boolean overdue(long nowMs) {
    long waitedMs =
        Math.max(
            search.owner().quietMs(),
            attempts.isEmpty() ? 0 : nowMs - attempts.iterator().next().sentMs);
    return waitedMs >= Math.max(EARLIEST_ELECTION_MS, context.roundTrip.overdueMs());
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
    attempt.setInFlight(true);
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
    boolean inFlight;
    boolean stalled;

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
        if (bytes > 0) {
          context.roundTrip.record(context.nowMs() - sentMs);
        }
        finish();
      } else {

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

    void setInFlight(boolean inFlight) {
      this.inFlight = inFlight;
      if (errand instanceof PutBatch batch) {
        batch.setInFlight(inFlight);
      }
    }

    /** From now on it holds up only its own group. */
    void stall() {
      if (!stalled) {
        stalled = true;
        stalledBytes += bytes;
        peer.window.giveBack(bytes);
      }
    }

    private boolean finish() {
      if (!attempts.remove(this)) {
        return false;
      }
      stall();
      stalledBytes -= bytes;
      setInFlight(false);
      return true;
    }

    private void rest() {
      stall();
      setInFlight(false);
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
