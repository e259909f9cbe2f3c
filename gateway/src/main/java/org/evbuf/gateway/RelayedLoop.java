package org.evbuf.gateway;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import org.evbuf.client.Claim;
import org.evbuf.client.EvbufClient;
import org.evbuf.client.EvbufException;
import org.evbuf.client.Outcome;
import org.evbuf.client.RemoteLoop;
import org.evbuf.client.Verdict;
import org.evbuf.client.WorkOptions;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.Decision;
import org.evbuf.protocol.Grant;
import org.evbuf.protocol.Queue;
import org.jspecify.annotations.Nullable;

/**
 * A worker loop that the gateway runs for a worker, and the news that waits for that worker's next
 * {@code EV.NEXT}. There is never more of it than the loop holds claims. Any thread may call it.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Each of these futures only passes its news on.
final class RelayedLoop implements RemoteLoop.Relay {
  private static final int WAIT_MS = 1_000;

  /** No claim has this token. Its outcome is the refusal that has stopped the loop. */
  private static final long LOOPS_TOKEN = 0;

  final RemoteLoop loop;
  private final EvbufClient client;
  private final MemoryBudget memory;
  private final WorkOptions options;
  private final ArrayDeque<ClaimedEvents> batches = new ArrayDeque<>();
  private final Map<Long, Outcome> outcomes = new LinkedHashMap<>();

  private final HeldClaims held;

  private final boolean queues;
  private String trouble = "";
  private boolean recalled;

  /** A recall waits for these batches, since it may be about their events. */
  private int gathering;

  /** The reply once the loop has ended. */
  private @Nullable Result end;

  private boolean closed;
  private CompletableFuture<?> news = completedFuture(null);

  RelayedLoop(
      EvbufClient client,
      MemoryBudget memory,
      WorkOptions options,
      long worker,
      String name,
      Duration patience,
      boolean queues) {
    this.queues = queues;
    this.client = client;
    this.memory = memory;
    this.options = options;
    held = new HeldClaims(memory);
    loop = client.workRemotely(options, worker, name, patience, this);
    loop.refused().thenAccept(this::onRefused);
    loop.ended().whenComplete((ended, failure) -> onEnd(failure));
  }

  /** Completes as soon as there is news, or after a second. */
  synchronized CompletableFuture<Result> next(ScheduledExecutorService thread) {
    if (end != null
        || !batches.isEmpty()
        || !outcomes.isEmpty()
        || !trouble.isEmpty()
        || recallIsDue()) {
      return completedFuture(take());
    }
    CompletableFuture<?> awaited = new CompletableFuture<>();
    news = awaited;
    Future<?> timeout = thread.schedule(() -> awaited.complete(null), WAIT_MS, MILLISECONDS);
    // On the connection's thread, so that a batch's other outcomes have time to join the first.
    return awaited.thenApplyAsync(
        any -> {
          timeout.cancel(false);
          return take();
        },
        thread);
  }

  synchronized void close() {
    closed = true;
    onSilence();
    loop.abandon();
    held.clear();
  }

  /** Closes it with a refusal on which its worker starts a new loop. */
  synchronized void evict() {
    end = MemoryBudget.FULL;
    close();
    news.complete(null);
  }

  Queue queue() {
    return options.queue();
  }

  synchronized int adopted() {
    return held.adopted();
  }

  /** Says whether there is room to take over an earlier loop's claim, and takes that. */
  synchronized boolean makeRoomFor(long token) {
    return !closed && held.adopt(token);
  }

  /** Counts a claim until it is {@link #done}. Later ones are given back while memory is full. */
  private void count(long token, long bytes) {
    if (!closed) {
      held.add(token, bytes);
    }
  }

  synchronized void decide(long token, Verdict verdict) {
    held.onVerdict(token, verdict.result().length);
    loop.decide(token, verdict);
  }

  synchronized void done(long token) {
    held.remove(token);
    outcomes.remove(token);
    loop.done(token);
  }

  @Override
  public synchronized void onClaims(List<Claim> claims) {
    gathering++;
    claims.forEach(claim -> count(claim.token(), ClaimedEvents.bytesOf(claim.grant())));
    new ClaimedEvents(client, memory, options.selection(), this::putBack)
        .gather(claims)
        .thenAccept(this::onGathered);
  }

  @Override
  public boolean queues() {
    return queues;
  }

  @Override
  public synchronized void onRecall() {
    recalled = true;
    news.complete(null);
  }

  private boolean recallIsDue() {
    return recalled && gathering == 0;
  }

  @Override
  public synchronized void onOutcome(long token, Outcome outcome) {
    if (held.has(token)) {
      held.onAnswer(token);
      outcomes.put(token, outcome);
      news.complete(null);
    }
  }

  @Override
  public synchronized void onClaimFailure(EvbufException failure) {
    trouble = String.valueOf(failure.getMessage());
    news.complete(null);
  }

  @Override
  public synchronized void onSilence() {
    while (!batches.isEmpty()) {
      batches.remove().reply(out -> {}).undelivered();
    }
  }

  private synchronized void putBack(Action.Kind kind, Grant grant) {
    if (closed) {
      ClaimCommands.putBack(client, kind, grant); // An abandoned loop has let go of its claims.
    } else {
      loop.decide(grant.token(), new Verdict(kind, "", Decision.NO_RESULT));
      done(grant.token());
    }
  }

  private synchronized void onGathered(ClaimedEvents batch) {
    gathering--;
    Throwable unreadable = batch.failure();
    if (unreadable != null) {
      onClaimFailure(EvbufException.of(unreadable));
      return;
    }
    batches.add(batch);
    if (closed) {
      onSilence();
    }
    news.complete(null);
  }

  /** The loop ends only after the worker's verdicts, which may wait for further events. */
  private synchronized void onRefused(EvbufException refusal) {
    outcomes.put(LOOPS_TOKEN, new Outcome(refusal.answer(), refusal.detail()));
    news.complete(null);
  }

  private synchronized void onEnd(@Nullable Throwable failure) {
    if (end == null) {
      end = failure == null ? RespWriter::nil : Result.of(failure);
    }
    news.complete(null);
  }

  private synchronized Result take() {
    if (end != null) {
      return end;
    }
    String said = trouble;
    Map<Long, Outcome> answered = new LinkedHashMap<>(outcomes);
    trouble = "";
    outcomes.clear();
    boolean recall = recallIsDue();
    recalled &= !recall;
    Result opening =
        out -> {
          out.array(recall ? 4 : 3).text(said).map(answered.size());
          answered.forEach(
              (token, outcome) -> {
                out.id(token);
                out.outcome(Result.of(outcome.answer(), outcome.message()));
              });
          if (recall) {
            out.text("RECALL");
          }
        };
    if (batches.isEmpty()) {
      return out -> {
        opening.writeTo(out);
        out.array(0);
      };
    }
    ClaimedEvents all = batches.remove();
    batches.forEach(all::append);
    batches.clear();
    return all.reply(opening);
  }
}
