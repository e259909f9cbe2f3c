package org.evbuf.client.core.claim;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.evbuf.client.EvbufException;
import org.evbuf.client.Outcome;
import org.evbuf.client.RemoteLoop;
import org.evbuf.client.Verdict;
import org.evbuf.client.WorkOptions;
import org.evbuf.client.core.rpc.ClientContext;
import org.evbuf.client.core.rpc.CoalescingTimer;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Grant;
import org.evbuf.protocol.Incomplete;
import org.evbuf.protocol.Queues;
import org.jspecify.annotations.Nullable;

/** A worker loop whose handlers are in another process, which names its claims by their tokens. */
final class RemoteHandlers implements RemoteLoop, SlotScheduler.Handlers {
  /**
   * So many that one is due at every heartbeat. Nothing renews while the relay restarts, and what
   * is left of the lease then must outlast that.
   */
  private static final int RENEWALS_PER_LEASE = 20;

  private static final class Hold {
    final Lease lease;
    boolean adopted;
    boolean begun;
    boolean decided;

    /** Known only if the verdict went to an earlier loop. */
    long decidedMs = Long.MAX_VALUE;

    @Nullable Outcome rejection;

    Hold(Lease lease) {
      this.lease = lease;
    }
  }

  private final WorkerLoops shared;
  private final ClientContext context;
  private final SlotScheduler slots;
  private final Relay relay;
  private final Queues queues;
  private final Map<Long, Hold> holds = new LinkedHashMap<>();
  private final List<Runnable> dueRenewals = new ArrayList<>();
  private final CoalescingTimer silence;
  private long heardMs = CoalescingTimer.NEVER;
  private boolean abandoned;

  RemoteHandlers(
      WorkerLoops shared,
      WorkOptions options,
      long worker,
      String name,
      long patienceMs,
      Relay relay) {
    this.shared = shared;
    this.context = shared.context;
    this.slots = new SlotScheduler(shared, options, worker, name, patienceMs, this);
    this.relay = relay;
    this.queues = Queues.of(options.queue());
    this.silence = new CoalescingTimer(context.loop, this::checkSilence);
  }

  RemoteLoop open() {
    slots.post(slots::start);
    return this;
  }

  @Override
  public Duration heartbeat() {
    return Duration.ofMillis(slots.leaseLength.heartbeatMs());
  }

  @Override
  public CompletableFuture<Void> adopt(
      long run, long event, long token, Duration age, boolean decided) {
    return context.call(
        () ->
            shared
                .runs
                .find(run, context.deadlineMs())
                .thenAccept(
                    placement ->
                        adopt(
                            placement.groupOf(event, token),
                            bare(run, event, token),
                            context.nowMs() - PendingClaim.ms(age),
                            decided)));
  }

  private void adopt(int group, Grant grant, long sinceMs, boolean decided) {
    if (slots.isFull()) {
      throw ClientContext.invalid("a loop holds three claims a slot at most");
    } else if (!abandoned && !holds.containsKey(grant.token())) {
      int leaseMs = (int) slots.leaseLength.at(context.nowMs()).toMillis();
      Lease lease = shared.leases.adopt(group, grant, leaseMs);
      lease.queues = queues;
      slots.adopt(lease, sinceMs);
      holdOf(lease).decidedMs = decided ? sinceMs : Long.MAX_VALUE;
      holdOf(lease).adopted = true;
      holdOf(lease).begun = true;
    }
  }

  private Hold holdOf(Lease lease) {
    return Objects.requireNonNull(holds.get(lease.token()));
  }

  /** It counts as a suspect, since nothing here knows whether it is one. */
  private static Grant bare(long run, long event, long token) {
    int[] none = {};
    return new Grant(
        run,
        event,
        token,
        0,
        0,
        0,
        Incomplete.NO,
        none,
        none,
        false,
        Optional.empty(),
        List.of(),
        true,
        0,
        false,
        0);
  }

  @Override
  public void heard() {
    slots.post(this::onHeard);
  }

  @Override
  public void stalled(Duration stall) {
    slots.post(() -> slots.onStall(PendingClaim.ms(stall)));
  }

  private void onHeard() {
    long nowMs = context.nowMs();
    if (heardMs != CoalescingTimer.NEVER) {
      slots.onSignOfLife(nowMs - heardMs);
    }
    heardMs = nowMs;
    checkSilence();
    if (!abandoned) {
      dueRenewals.forEach(Runnable::run);
    }
    dueRenewals.clear();
  }

  private void checkSilence() {
    long overdueMs = heardMs + slots.leaseLength.stallMs();
    boolean silent = context.nowMs() > overdueMs;
    slots.setClaiming(!silent);
    if (silent) {
      relay.onSilence();
    } else {
      silence.fireBy(overdueMs + 1);
    }
  }

  @Override
  public void decide(long token, Verdict verdict) {
    withHold(token, hold -> decide(hold, verdict));
  }

  @Override
  public void reject(long token, String problem) {
    withHold(
        token,
        hold -> {
          if (!hold.decided) {
            hold.rejection = new Outcome(Answer.INVALID, problem);
            decide(hold, Verdict.RELEASE);
          }
        });
  }

  private void withHold(long token, Consumer<Hold> task) {
    slots.post(
        () -> {
          Hold hold = holds.get(token);
          if (hold != null && hold.begun) {
            task.accept(hold);
          }
        });
  }

  private void decide(Hold hold, Verdict verdict) {
    if (!hold.decided) {
      hold.decided = true;
      slots.decide(hold.lease, verdict, hold.adopted, Math.min(hold.decidedMs, context.nowMs()));
    }
  }

  @Override
  public void done(long token) {
    withHold(token, hold -> drop(token, Verdict.NONE));
  }

  private void drop(long token, Verdict ifUndecided) {
    Hold hold = holds.remove(token);
    if (hold != null) {
      decide(hold, ifUndecided);
      slots.forget(hold.lease);
    }
  }

  @Override
  public void stop() {
    slots.post(slots::stop);
  }

  @Override
  public void abandon() {
    slots.post(
        () -> {
          abandoned = true;
          slots.abandon();
          // The others are given back.
          holds.values().stream()
              .filter(hold -> hold.begun)
              .toList()
              .forEach(hold -> drop(hold.lease.token(), Verdict.NONE));
        });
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
    lease.whenAlive = dueRenewals::add;
    lease.renewalsPerLease = RENEWALS_PER_LEASE;
    holds.put(lease.token(), new Hold(lease));
  }

  @Override
  public void begin(List<Lease> leases) {
    List<Lease> unsent = leases.stream().filter(lease -> !holdOf(lease).begun).toList();
    if (slots.stopping || context.nowMs() > heardMs + slots.leaseLength.stallMs()) {
      unsent.forEach(lease -> drop(lease.token(), Verdict.GIVE_BACK));
    } else if (!unsent.isEmpty()) {
      unsent.forEach(lease -> holdOf(lease).begun = true);
      relay.onClaims(List.copyOf(unsent));
      unsent.forEach(Lease::dropFragments);
    }
  }

  @Override
  public boolean takesAhead() {
    return relay.queues();
  }

  /** They wait at the worker, or each slot would idle for a round trip to it. */
  @Override
  public void onWaiting(List<Lease> leases) {
    begin(leases);
  }

  @Override
  public boolean recall(Lease lease) {
    if (holdOf(lease).begun) {
      relay.onRecall();
      return false;
    }
    holds.remove(lease.token());
    return true;
  }

  @Override
  public void onAnswer(Lease lease, Action.Kind kind, ActionBatcher.Answered answered) {
    Hold hold = holds.get(lease.token());
    if (hold != null) {
      relay.onOutcome(
          lease.token(), Objects.requireNonNullElse(hold.rejection, answered.outcome()));
    }
  }

  @Override
  public void onClaimFailure(EvbufException failure) {
    relay.onClaimFailure(failure);
  }
}
