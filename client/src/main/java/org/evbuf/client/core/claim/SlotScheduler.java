package org.evbuf.client.core.claim;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.evbuf.client.Claim;
import org.evbuf.client.ClaimOptions;
import org.evbuf.client.EvbufException;
import org.evbuf.client.Verdict;
import org.evbuf.client.WorkOptions;
import org.evbuf.client.WorkerLoop;
import org.evbuf.client.core.rpc.ClientContext;
import org.evbuf.client.core.rpc.CoalescingTimer;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.Answer;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** A worker loop: claims for its free slots, runs the handler, and sends the verdicts. */
public final class SlotScheduler implements WorkerLoop {
  /** A reply carries 4 MiB at most, so many slots need several claims at a time. */
  private static final int SLOTS_PER_CLAIM = 64;

  /** It claims once one slot in this many is free, or a slot has been free for the linger. */
  private static final int REFILL_FRACTION = 4;

  private static final int LINGER_MS = 100;
  private static final int RETRY_MS = 250;

  /** Long, so that an idle farm is quiet. */
  private static final Duration WAIT = Duration.ofSeconds(20);

  private final ClientContext context;
  private final ClaimSchedulers schedulers;
  private final LeaseManager leases;
  private final WorkOptions options;
  private final CoalescingTimer timer;
  private final List<PendingClaim> calls = new ArrayList<>();
  private final CompletableFuture<Void> ended = new CompletableFuture<>();
  private final Runnable onClosed = this::onClientClosed;
  private AsyncHandler handler = claim -> CompletableFuture.completedFuture(Verdict.GIVE_BACK);

  /** Slots that neither run a handler nor belong to a call. */
  private int free;

  /** Events that are with a handler, or whose verdicts are unanswered. */
  private int unsettled;

  private long lingerUntilMs = CoalescingTimer.NEVER;
  private long retryAtMs = Long.MIN_VALUE;
  private @Nullable EvbufException refusal;
  private volatile boolean stopping;

  public SlotScheduler(
      ClientContext context, ClaimSchedulers schedulers, LeaseManager leases, WorkOptions options) {
    this.context = context;
    this.schedulers = schedulers;
    this.leases = leases;
    this.options = options;
    this.timer = new CoalescingTimer(context.loop, this::refill);
    this.free = options.slots();
  }

  /** Any thread may call it, once. */
  public SlotScheduler start(AsyncHandler handler) {
    this.handler = handler;
    post(
        () -> {
          scheduler().closing.add(onClosed);
          refill();
        });
    return this;
  }

  @Override
  public boolean stopping() {
    return stopping;
  }

  @Override
  public CompletableFuture<Void> stop() {
    stopping = true;
    post(this::windDown);
    return ended();
  }

  @Override
  public CompletableFuture<Void> ended() {
    return ended.copy();
  }

  private void post(Runnable task) {
    context.post(task, this::onClientClosed);
  }

  private void onClientClosed() {
    ended.completeExceptionally(ClientContext.invalid(ClientContext.CLOSED));
  }

  private void windDown() {
    stopping = true;
    List.copyOf(calls).forEach(scheduler()::withdraw);
    leases.flush();
    endIfSettled();
  }

  private void endIfSettled() {
    if (stopping && calls.isEmpty() && unsettled == 0) {
      scheduler().closing.remove(onClosed);
      if (refusal == null) {
        ended.complete(null);
      } else {
        ended.completeExceptionally(refusal);
      }
    }
  }

  private void refill() {
    if (context.closed()) {
      onClientClosed();
      return;
    }
    // A call that waits takes the slots that fall free meanwhile.
    for (PendingClaim call : calls) {
      int more = Math.min(free, SLOTS_PER_CLAIM - call.max);
      call.max += more;
      free -= more;
    }
    long nowMs = context.nowMs();
    while (!stopping && free > 0 && (long) calls.size() * SLOTS_PER_CLAIM < options.slots()) {
      lingerUntilMs = Math.min(lingerUntilMs, nowMs + LINGER_MS);
      boolean enough = free >= Math.min(SLOTS_PER_CLAIM, options.slots() / REFILL_FRACTION);
      long dueMs = Math.max(retryAtMs, enough ? nowMs : lingerUntilMs);
      if (nowMs < dueMs) {
        timer.fireBy(dueMs);
        return;
      }
      claim(Math.min(free, SLOTS_PER_CLAIM));
    }
    lingerUntilMs = CoalescingTimer.NEVER;
  }

  private void claim(int max) {
    ClaimOptions claim =
        new ClaimOptions(
            options.queue(),
            max,
            options.lease(),
            WAIT,
            options.selection(),
            options.longestHold(),
            0,
            options.runs());
    PendingClaim call;
    try {
      call = scheduler().claim(claim, new CompletableFuture<>());
    } catch (EvbufException invalid) {
      onClaimFailure(invalid);
      return;
    }
    free -= max;
    calls.add(call);
    ClientContext.when(
        call.result,
        claims -> onClaims(call, claims),
        failure -> {
          onClaimFailure(failure);
          onClaims(call, List.of());
        });
  }

  private void onClaims(PendingClaim call, List<Claim> claims) {
    calls.remove(call);
    free += call.max - claims.size();
    unsettled += claims.size();
    claims.forEach(claim -> handle((Lease) claim));
    // After the verdicts of handlers that ended at once, so that one claim fills all their slots.
    timer.fireSoon();
    endIfSettled();
  }

  private void onClaimFailure(EvbufException failure) {
    if (failure.answer() == Answer.NO_MAJORITY) {
      retryAtMs = context.nowMs() + context.jitter(RETRY_MS);
      tell(listener -> listener.onClaimFailure(failure));
    } else {
      refusal = failure;
      windDown();
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // Both outcomes are passed on.
  private void handle(Lease lease) {
    lease.onRenewal = answered -> report(lease, Action.Kind.RENEW, answered);
    CompletableFuture.completedFuture(lease)
        .thenCompose(
            claim ->
                stopping
                    ? CompletableFuture.completedFuture(Verdict.GIVE_BACK)
                    : handler.handle(claim))
        .thenApply(verdict -> Objects.requireNonNull(verdict, "the handler gave no verdict"))
        .whenComplete(
            (verdict, failure) ->
                post(() -> onVerdict(lease, failure == null ? verdict : failed(lease, failure))));
  }

  private Verdict failed(Lease lease, Throwable failure) {
    Throwable cause = Objects.requireNonNullElse(failure.getCause(), failure);
    tell(listener -> listener.onHandlerFailure(lease, cause));
    return Verdict.RELEASE;
  }

  private void onVerdict(Lease lease, Verdict verdict) {
    lease.dropFragments();
    free++;
    timer.fireSoon();
    Action.Kind kind = verdict.kind();
    if (kind == null) {
      leases.letGo(lease);
      settle(lease, () -> {});
    } else {
      ClientContext.when(
          leases.send(lease, lease.action(kind, verdict.stream()), verdict.result(), stopping),
          answered -> {
            // An INVALID verdict leaves the claim standing, but nobody will end it.
            leases.letGo(lease);
            settle(lease, () -> report(lease, kind, answered));
          },
          ended::completeExceptionally);
    }
  }

  private void settle(Lease lease, Runnable lastReport) {
    ClientContext.when(
        lease.renewal,
        renewed -> {
          lastReport.run();
          unsettled--;
          endIfSettled();
        },
        ended::completeExceptionally);
  }

  private void report(Lease lease, Action.Kind kind, ActionBatcher.Answered answered) {
    long sentNanos = TimeUnit.MILLISECONDS.toNanos(answered.sentMs());
    tell(listener -> listener.onOutcome(lease, kind, answered.outcome(), sentNanos));
  }

  private void tell(Consumer<Listener> news) {
    try {
      news.accept(options.listener());
    } catch (RuntimeException e) {
      LoggerFactory.getLogger(WorkerLoop.class).error("A worker loop's listener failed", e);
    }
  }

  private ClaimScheduler scheduler() {
    return schedulers.of(options.queue(), options.runs());
  }
}
