package org.evbuf.client.core.claim;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.evbuf.client.Claim;
import org.evbuf.client.ClaimOptions;
import org.evbuf.client.EvbufException;
import org.evbuf.client.Verdict;
import org.evbuf.client.WorkOptions;
import org.evbuf.client.core.rpc.ClientContext;
import org.evbuf.client.core.rpc.CoalescingTimer;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Limits;
import org.jspecify.annotations.Nullable;

/**
 * The rules of a worker loop, wherever its handlers run: when it claims, how much it holds, and
 * what becomes of its verdicts. Only the client's loop may call it.
 *
 * <p>A claim is held until its verdict has been answered and the worker has dealt with that answer.
 * It takes a slot only until the verdict is given.
 *
 * <p>In a backlog the loop also claims for the slots that are about to fall free. Such an event
 * waits for its slot, and is given back if none comes.
 */
final class SlotScheduler {
  /** The side of the loop that runs the handlers. */
  interface Handlers {
    /** The claim is held from now on, and may be renewed before it begins. */
    void prepare(Lease lease);

    /** Each is owed a {@link #decide}, and then a {@link #forget}. */
    void begin(List<Lease> leases);

    /** Whether events may be claimed before they have slots. */
    boolean takesAhead();

    /** All that wait for slots. One may get its verdict without a {@link #begin}. */
    default void onWaiting(List<Lease> leases) {}

    /** Ends a claim's wait. Returns false if the worker has it already, and so owes a verdict. */
    default boolean recall(Lease lease) {
      return true;
    }

    /** The last news of the claim. A verdict without an action gets none. */
    void onAnswer(Lease lease, Action.Kind kind, ActionBatcher.Answered answered);

    void onClaimFailure(EvbufException failure);
  }

  private record Waiting(Lease lease, long untilMs) {}

  /** With fewer, slots would idle while verdicts are gathered. */
  private static final int HOLDS_PER_SLOT = 3;

  /** A reply carries 4 MiB at most, so many slots need several claims at a time. */
  private static final int SLOTS_PER_CLAIM = 64;

  /** It claims once one slot in this many is free, or a slot has been free for the linger. */
  private static final int REFILL_FRACTION = 4;

  private static final int LINGER_MS = 100;

  /** An event that has found no slot by then is given back, as another worker may have one. */
  private static final int MAX_SLOT_WAIT_MS = 100;

  /** After an event found no slot, only free slots are claimed for, so that it finds one next. */
  private static final int AHEAD_PAUSE_MS = 100;

  private static final int MAX_PATIENCE_MS = 16;
  private static final int RETRY_MS = 250;

  /** Long, so that an idle farm is quiet. */
  private static final Duration WAIT = Duration.ofSeconds(20);

  final CompletableFuture<Void> ended = new CompletableFuture<>();
  final CompletableFuture<EvbufException> refused = new CompletableFuture<>();
  final LeaseLength leaseLength;

  private final WorkerLoops shared;
  private final ClientContext context;
  private final WorkOptions options;
  private final long worker;
  private final String name;
  private final long patienceMs;
  private final Handlers handlers;
  private final CoalescingTimer timer;
  private final Runnable onClosed = this::onClientClosed;
  private final List<PendingClaim> calls = new ArrayList<>();
  private final Set<Lease> held = new LinkedHashSet<>();
  private final Set<PendingVerdict> verdicts = new LinkedHashSet<>();

  private final Slots slots;

  /** The held claims that have no slot yet, oldest first. */
  private final ArrayDeque<Waiting> waiting = new ArrayDeque<>();

  /** How many events it may have beyond its slots. */
  private int ahead;

  private long aheadFromMs = Long.MIN_VALUE;
  private int givingBack;

  /** It begins once no other suspect can be in this loop's hands, or on its way to it. */
  private @Nullable Lease waitingSuspect;

  private long lingerUntilMs = CoalescingTimer.NEVER;
  private long retryAtMs = Long.MIN_VALUE;
  private int claimPatienceMs;
  private boolean claiming;
  private boolean paused;

  /** Any thread may set it, so that no handler begins before {@link #stop} has had its turn. */
  volatile boolean stopping;

  /**
   * @param patienceMs how long a verdict is resent while the loop is stopping
   */
  SlotScheduler(
      WorkerLoops shared,
      WorkOptions options,
      long worker,
      String name,
      long patienceMs,
      Handlers handlers) {
    this.shared = shared;
    this.context = shared.context;
    this.options = options;
    this.worker = worker;
    this.name = name;
    this.patienceMs = patienceMs;
    this.handlers = handlers;
    this.slots = new Slots(options.slots());
    this.leaseLength = new LeaseLength(options);
    this.timer = new CoalescingTimer(context.loop, this::advance);
  }

  /** Any thread may call it. */
  void post(Runnable task) {
    context.post(task, onClosed);
  }

  void start() {
    scheduler().closing.add(onClosed);
  }

  void setClaiming(boolean claiming) {
    if (this.claiming != claiming) {
      this.claiming = claiming;
      withdrawCalls();
    }
  }

  void setPaused(boolean paused) {
    if (this.paused != paused) {
      this.paused = paused;
      withdrawCalls();
    }
  }

  void stop() {
    stopping = true;
    withdrawCalls();
    verdicts.forEach(PendingVerdict::hurry);
  }

  /** Stops, and sends no verdict again: the worker may be going on through another loop. */
  void abandon() {
    verdicts.forEach(PendingVerdict::abandon);
    stop();
  }

  boolean holdsAny() {
    return !held.isEmpty();
  }

  boolean isFull() {
    return held.size() >= (long) HOLDS_PER_SLOT * options.slots();
  }

  /** The worker has shown that it lives, for the first time in this long. */
  void onSignOfLife(long silenceMs) {
    if (holdsAny()) {
      onStall(silenceMs);
    }
  }

  void onStall(long stallMs) {
    if (leaseLength.lengthenFor(stallMs, context.nowMs())) {
      withdrawCalls();
    }
  }

  /** Holds a claim whose handler has begun already, and whose longest hold counts from then. */
  void adopt(Lease lease, long sinceMs) {
    noteSuspect(lease);
    hold(lease);
    slots.take(lease, context.nowMs());
    lease.longestHoldMs = PendingClaim.ms(options.longestHold());
    shared.leases.holdFrom(lease, sinceMs);
  }

  void decide(Lease lease, Verdict verdict, boolean inDoubt) {
    decide(lease, verdict, inDoubt, context.nowMs());
  }

  /**
   * @param inDoubt whether it may have been sent before
   * @param sinceMs when the handler ended
   */
  void decide(Lease lease, Verdict verdict, boolean inDoubt, long sinceMs) {
    lease.dropFragments();
    OptionalLong tookMs = slots.vacate(lease, context.nowMs());
    if (tookMs.isEmpty()) {
      waiting.removeIf(each -> each.lease.equals(lease));
    } else if (verdict.kind() != Action.Kind.GIVE_BACK) {
      slots.onHandled(tookMs.getAsLong());
      claimPatienceMs =
          (int) Math.min(MAX_PATIENCE_MS, tookMs.getAsLong() / Limits.HANDLER_PER_PATIENCE);
    }
    timer.fireSoon();
    Action.Kind kind = verdict.kind();
    if (kind == null) {
      letGo(lease);
      return;
    }
    // The longest hold is there for a handler that hangs, and this one has ended.
    shared.leases.holdFrom(lease, sinceMs);
    PendingVerdict pending =
        new PendingVerdict(
            shared,
            lease,
            lease.action(kind, verdict.stream()),
            verdict.result(),
            inDoubt,
            options.runs().filter(runs -> runs.first() == runs.last()).isPresent(),
            () -> sinceMs + (stopping ? patienceMs : Math.max(patienceMs, lease.longestHoldMs)));
    verdicts.add(pending);
    ClientContext.when(
        pending.send(stopping || lease.grant().suspect()),
        answered -> {
          verdicts.remove(pending);
          letGo(lease);
          handlers.onAnswer(lease, kind, answered);
          if (stopping) {
            timer.fireSoon(); // The claim may be forgotten already, and this all that was awaited.
          }
        },
        ended::completeExceptionally);
  }

  void forget(Lease lease) {
    held.remove(lease);
    timer.fireSoon();
  }

  private void hold(Lease lease) {
    held.add(lease);
    handlers.prepare(lease);
  }

  private void letGo(Lease lease) {
    shared.leases.letGo(lease);
    Set<Lease> suspects = lease.grant().suspect() ? shared.suspects.get(worker) : null;
    if (suspects != null && suspects.remove(lease) && suspects.isEmpty()) {
      shared.suspects.remove(worker);
    }
  }

  private void withdrawCalls() {
    List.copyOf(calls).forEach(call -> scheduler().withdraw(call));
    timer.fireSoon();
  }

  private void onClientClosed() {
    ended.completeExceptionally(ClientContext.invalid(ClientContext.CLOSED));
  }

  private void advance() {
    if (context.closed()) {
      onClientClosed();
      return;
    }
    beginWaiting(new ArrayList<>());
    boolean quiet = calls.isEmpty() && givingBack == 0;
    Lease suspect = waitingSuspect;
    if (suspect != null && quiet) {
      waitingSuspect = null;
      handlers.begin(List.of(suspect));
    }
    lookAhead();
    hurryIfCrowded();
    if (!stopping) {
      refill();
    } else if (quiet && held.isEmpty() && verdicts.isEmpty() && !ended.isDone()) {
      scheduler().closing.remove(onClosed);
      if (refused.isDone()) {
        ended.completeExceptionally(refused.join());
      } else {
        ended.complete(null);
      }
    }
  }

  /** Begins these claims, which have their slots, and as many waiting ones as find one. */
  private void beginWaiting(List<Lease> beginning) {
    long nowMs = context.nowMs();
    while (!waiting.isEmpty()) {
      Waiting first = waiting.element();
      if (stopping || nowMs >= first.untilMs) {
        recall(first.lease);
      } else if (slots.free() > 0) {
        slots.take(first.lease, nowMs);
        beginning.add(first.lease);
      } else {
        timer.fireBy(first.untilMs);
        break;
      }
      waiting.remove();
    }
    if (!beginning.isEmpty()) {
      handlers.begin(beginning);
    }
  }

  private void recall(Lease lease) {
    pauseAhead();
    if (handlers.recall(lease)) {
      giveBack(lease);
    } else {
      slots.take(lease, context.nowMs());
    }
  }

  private void pauseAhead() {
    aheadFromMs = context.nowMs() + AHEAD_PAUSE_MS;
  }

  /** No event is made to wait beside a suspect, which may well kill the worker. */
  private void lookAhead() {
    long nowMs = context.nowMs();
    boolean wanted =
        handlers.takesAhead()
            && nowMs >= aheadFromMs
            && takesSuspect()
            && scheduler().seesBacklog();
    Slots.Forecast forecast =
        wanted ? slots.forecast(nowMs, MAX_SLOT_WAIT_MS) : Slots.Forecast.NONE;
    ahead = forecast.ending();
    timer.fireBy(forecast.growsAtMs());
  }

  /**
   * Quick handlers would use up the holds before the next beat. If it is the cluster that is slow,
   * verdicts go on being gathered, which spares it.
   */
  private void hurryIfCrowded() {
    if (2L * (verdicts.size() + ahead) > (long) HOLDS_PER_SLOT * options.slots()) {
      List<PendingVerdict> lingering = verdicts.stream().filter(PendingVerdict::lingers).toList();
      if (2 * lingering.size() >= verdicts.size()) {
        lingering.forEach(PendingVerdict::hurry);
      }
    }
  }

  /** How many more events it may ask for. */
  private int room() {
    long holds = (long) HOLDS_PER_SLOT * options.slots() - held.size();
    int room = (int) Math.min(slots.free() + ahead - waiting.size(), holds);
    for (PendingClaim call : calls) {
      room -= call.max;
    }
    return Math.max(0, room);
  }

  private void refill() {
    // A call that waits takes the slots that fall free meanwhile.
    for (PendingClaim call : calls) {
      call.max += call.requested ? 0 : Math.min(room(), SLOTS_PER_CLAIM - call.max);
      call.needsBacklog |= ahead > 0;
    }
    long nowMs = context.nowMs();
    while (claiming
        && !paused
        && !stopping
        && waitingSuspect == null
        && room() > 0
        && mayAddCall()) {
      lingerUntilMs = Math.min(lingerUntilMs, nowMs + LINGER_MS);
      boolean enough = room() >= Math.min(SLOTS_PER_CLAIM, options.slots() / REFILL_FRACTION);
      long dueMs = Math.max(retryAtMs, enough ? nowMs : lingerUntilMs);
      if (nowMs < dueMs) {
        timer.fireBy(dueMs);
        return;
      }
      claim(Math.min(room(), SLOTS_PER_CLAIM));
    }
    lingerUntilMs = CoalescingTimer.NEVER;
  }

  /**
   * Quick handlers would idle while one reply is read, sent and parsed. So with half of the slots
   * free, one more claim overlaps it.
   */
  private boolean mayAddCall() {
    int overlapping = 2L * room() >= options.slots() ? 1 : 0;
    return (long) (calls.size() - overlapping) * SLOTS_PER_CLAIM < options.slots();
  }

  private void claim(int max) {
    ClaimOptions claim =
        new ClaimOptions(
            options.queue(),
            max,
            leaseLength.at(context.nowMs()),
            WAIT,
            options.selection(),
            options.longestHold(),
            worker,
            name,
            options.runs());
    PendingClaim call;
    try {
      call = scheduler().claim(claim, new CompletableFuture<>());
    } catch (EvbufException invalid) {
      onClaimFailure(invalid);
      return;
    }
    call.patienceMs = claimPatienceMs;
    call.longestLeaseMs = leaseLength.longestMs();
    call.needsBacklog = ahead > 0;
    call.takesSuspect = this::takesSuspect;
    calls.add(call);
    ClientContext.when(
        call.result,
        claims -> onClaims(call, claims),
        failure -> {
          onClaims(call, List.of());
          onClaimFailure(failure);
        });
  }

  private void onClaims(PendingClaim call, List<Claim> claims) {
    calls.remove(call);
    List<Lease> beginning = new ArrayList<>();
    for (Claim claim : claims) {
      Lease lease = (Lease) claim;
      // A crash counts against waiting events too, and only an event's first failure is harmless.
      if (lease.grant().failedWorkers().isEmpty() && !lease.grant().suspect() && !stopping) {
        hold(lease);
        waiting.add(new Waiting(lease, context.nowMs() + MAX_SLOT_WAIT_MS));
      } else if (slots.free() <= 0) {
        giveBack(lease);
      } else if (lease.grant().suspect()) {
        onSuspect(lease);
      } else {
        hold(lease);
        slots.take(lease, context.nowMs());
        beginning.add(lease);
      }
    }
    beginWaiting(beginning);
    handlers.onWaiting(waiting.stream().map(Waiting::lease).toList());
    // After the verdicts of handlers that ended at once, so that one claim fills all their slots.
    timer.fireSoon();
  }

  /**
   * A death counts against all that the worker holds, begun or not. So it holds one suspect at a
   * time, and the events that died with a deadly one never meet it again.
   */
  private void onSuspect(Lease lease) {
    if (takesSuspect()) {
      shared.suspects.remove(worker);
      noteSuspect(lease);
      hold(lease);
      slots.take(lease, context.nowMs());
      waitingSuspect = lease;
    } else {
      giveBack(lease);
    }
    withdrawCalls();
  }

  private void noteSuspect(Lease lease) {
    shared.suspects.computeIfAbsent(worker, any -> new LinkedHashSet<>()).add(lease);
  }

  private boolean takesSuspect() {
    Set<Lease> others = shared.suspects.get(worker);
    // A handler that hangs has lost its claim by then.
    return waitingSuspect == null
        && (others == null
            || others.stream()
                .allMatch(other -> context.nowMs() > other.holdUntilMs + other.leaseMs));
  }

  private void giveBack(Lease lease) {
    givingBack++;
    pauseAhead();
    ClientContext.when(
        lease.giveBack(),
        outcome -> {
          givingBack--;
          letGo(lease);
          forget(lease);
        },
        ended::completeExceptionally);
  }

  private void onClaimFailure(EvbufException failure) {
    if (failure.answer() == Answer.NO_MAJORITY) {
      retryAtMs = context.nowMs() + context.jitter(RETRY_MS);
      handlers.onClaimFailure(failure);
    } else {
      stopping = true;
      refused.complete(failure);
      stop();
    }
  }

  private ClaimScheduler scheduler() {
    return shared.schedulers.of(options.queue(), options.runs());
  }
}
