package org.evbuf.client.core.claim;

import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.evbuf.client.EvbufException;
import org.evbuf.client.Verdict;
import org.evbuf.client.WorkOptions;
import org.evbuf.client.WorkerLoop;
import org.evbuf.client.core.claim.ActionBatcher.Answered;
import org.evbuf.client.core.rpc.ClientContext;
import org.evbuf.client.core.rpc.CoalescingTimer;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.net.BackgroundLogger;

/** A worker loop whose handler and listener are in this process. */
final class LocalHandlers implements WorkerLoop, SlotScheduler.Handlers {
  private final ClientContext context;
  private final SlotScheduler slots;
  private final AsyncHandler handler;
  private final Listener listener;
  private final Consumer<Runnable> listenerThread;
  private final AtomicBoolean claimFailureQueued = new AtomicBoolean();

  /** Runs while claims are held, and is late if the process has stalled. */
  private final CoalescingTimer heartbeat;

  private long lastBeatMs = CoalescingTimer.NEVER;

  LocalHandlers(
      WorkerLoops shared,
      WorkOptions options,
      AsyncHandler handler,
      Consumer<Runnable> listenerThread) {
    this.context = shared.context;
    this.slots = new SlotScheduler(shared, options, 0, "", context.timeoutMs(), this);
    this.handler = handler;
    this.listener = options.listener();
    this.listenerThread = listenerThread;
    this.heartbeat = new CoalescingTimer(context.loop, this::beat);
  }

  WorkerLoop start() {
    slots.post(
        () -> {
          slots.start();
          slots.setClaiming(true);
        });
    return this;
  }

  @Override
  public boolean stopping() {
    return slots.stopping;
  }

  @Override
  public CompletableFuture<Void> stop() {
    slots.stopping = true;
    slots.post(slots::stop);
    return ended();
  }

  @Override
  public void setPaused(boolean paused) {
    slots.post(() -> slots.setPaused(paused));
  }

  @Override
  public CompletableFuture<EvbufException> refused() {
    return slots.refused.copy();
  }

  @Override
  public CompletableFuture<Void> ended() {
    return slots.ended.copy();
  }

  @Override
  public void prepare(Lease lease) {
    AtomicBoolean queued = new AtomicBoolean();
    lease.onRenewal = answered -> tellUnless(queued, outcomeOf(lease, Action.Kind.RENEW, answered));
    if (lastBeatMs == CoalescingTimer.NEVER) {
      beat();
    }
  }

  @Override
  public void begin(List<Lease> leases) {
    leases.forEach(this::handle);
  }

  @Override
  public boolean takesAhead() {
    return true;
  }

  @Override
  public void onAnswer(Lease lease, Action.Kind kind, Answered answered) {
    tell(outcomeOf(lease, kind, answered), () -> slots.post(() -> slots.forget(lease)));
  }

  @Override
  public void onClaimFailure(EvbufException failure) {
    tellUnless(claimFailureQueued, listener -> listener.onClaimFailure(failure));
  }

  private void beat() {
    long nowMs = context.nowMs();
    if (lastBeatMs != CoalescingTimer.NEVER) {
      slots.onSignOfLife(nowMs - lastBeatMs);
    }
    lastBeatMs = slots.holdsAny() && !context.closed() ? nowMs : CoalescingTimer.NEVER;
    if (lastBeatMs == nowMs) {
      heartbeat.fireBy(nowMs + slots.leaseLength.heartbeatMs());
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // Both outcomes are passed on.
  private void handle(Lease lease) {
    CompletableFuture.completedFuture(lease)
        .thenCompose(
            claim ->
                stopping()
                    ? CompletableFuture.completedFuture(Verdict.GIVE_BACK)
                    : handler.handle(claim))
        .thenApply(verdict -> Objects.requireNonNull(verdict, "the handler gave no verdict"))
        .whenComplete(
            (verdict, failure) ->
                slots.post(
                    () -> decide(lease, failure == null ? verdict : failed(lease, failure))));
  }

  private void decide(Lease lease, Verdict verdict) {
    slots.decide(lease, verdict, false);
    if (verdict.kind() == null) {
      ClientContext.when(
          lease.renewal,
          renewed -> tell(listener -> {}, () -> slots.post(() -> slots.forget(lease))),
          slots.ended::completeExceptionally);
    }
  }

  private Verdict failed(Lease lease, Throwable failure) {
    Throwable cause = Objects.requireNonNullElse(failure.getCause(), failure);
    tell(listener -> listener.onHandlerFailure(lease, cause), () -> {});
    return Verdict.RELEASE;
  }

  private static Consumer<Listener> outcomeOf(Lease lease, Action.Kind kind, Answered answered) {
    long sentNanos = TimeUnit.MILLISECONDS.toNanos(answered.sentMs());
    return listener -> listener.onOutcome(lease, kind, answered.outcome(), sentNanos);
  }

  /** For news that repeats, and would pile up before a slow listener. */
  private void tellUnless(AtomicBoolean queued, Consumer<Listener> news) {
    if (!queued.getAndSet(true)) {
      tell(news, () -> queued.set(false));
    }
  }

  private void tell(Consumer<Listener> news, Runnable afterwards) {
    try {
      listenerThread.accept(
          () -> {
            try {
              news.accept(listener);
            } catch (Throwable e) {
              new BackgroundLogger(WorkerLoop.class).error("A worker loop's listener failed", e);
            } finally {
              afterwards.run();
            }
          });
    } catch (RejectedExecutionException shutDown) {
      afterwards.run();
    }
  }
}
