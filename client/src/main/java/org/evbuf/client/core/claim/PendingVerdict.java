package org.evbuf.client.core.claim;

import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.evbuf.client.Outcome;
import org.evbuf.client.core.claim.ActionBatcher.Answered;
import org.evbuf.client.core.rpc.ClientContext;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.Answer;

/**
 * A worker loop's verdict, which is sent until its group has answered. The lease is renewed
 * meanwhile. A loop that serves several runs gives the event back if the group asks for that.
 */
final class PendingVerdict {
  private static final int RETRY_MS = 100;

  private final WorkerLoops shared;
  private final Lease lease;
  private final Action action;
  private final byte[] result;
  private final LongSupplier giveUpAtMs;
  private final boolean servesOneRun;
  private final CompletableFuture<Answered> answered = new CompletableFuture<>();
  private boolean inDoubt;
  private boolean abandoned;
  private boolean hurried;
  private long firstSentMs = Long.MAX_VALUE;

  PendingVerdict(
      WorkerLoops shared,
      Lease lease,
      Action action,
      byte[] result,
      boolean inDoubt,
      boolean servesOneRun,
      LongSupplier giveUpAtMs) {
    this.shared = shared;
    this.lease = lease;
    this.action = action;
    this.result = result;
    this.inDoubt = inDoubt;
    this.servesOneRun = servesOneRun;
    this.giveUpAtMs = giveUpAtMs;
  }

  /** The future completes after the lease's last renewal has been answered. */
  CompletableFuture<Answered> send(boolean awaited) {
    sendOnce(awaited);
    return answered;
  }

  boolean lingers() {
    return !hurried && shared.actions.gathers(lease.group);
  }

  void hurry() {
    hurried = true;
    shared.actions.await(lease.group);
  }

  void abandon() {
    abandoned = true;
  }

  private void sendOnce(boolean awaited) {
    ClientContext.when(
        shared.leases.send(lease, action, result, awaited),
        this::onAnswer,
        answered::completeExceptionally);
  }

  private void onAnswer(Answered last) {
    ClientContext context = shared.context;
    firstSentMs = Math.min(firstSentMs, last.sentMs());
    Outcome outcome = last.outcome();
    Answer answer = outcome.answer();
    inDoubt |= answer == Answer.UNKNOWN;
    if (answer == Answer.INVALID) {
      endAfter(lease.release(), outcome);
    } else if (answer != Answer.FULL && answer != Answer.NO_MAJORITY && answer != Answer.UNKNOWN) {
      end(outcome);
    } else if (answer == Answer.FULL && lease.ended && !inDoubt) {
      // An owner without room doesn't look at the token, but a renewal has been told.
      end(new Outcome(Answer.STALE_TOKEN, ""));
    } else if (abandoned || context.closed()) {
      end(outcome);
    } else if (context.nowMs() + RETRY_MS * 2 < giveUpAtMs.getAsLong()
        && (servesOneRun || !outcome.equals(ActionBatcher.GIVE_WAY))) {
      context.loop.schedule(context.jitter(RETRY_MS), () -> sendOnce(true));
    } else if (answer == Answer.FULL) {
      // The event is not at fault, and an expiry would count against it.
      endAfter(lease.giveBack(), outcome);
    } else {
      end(outcome);
    }
  }

  private void endAfter(CompletableFuture<Outcome> substitute, Outcome outcome) {
    ClientContext.when(substitute, any -> end(outcome), answered::completeExceptionally);
  }

  private void end(Outcome last) {
    shared.leases.letGo(lease);
    Answer answer = last.answer();
    // The owner remembers which delete or keep won, but no release.
    boolean holdsForEverySend =
        answer == Answer.OK
            || answer == Answer.FINISHED
            || (answer == Answer.STALE_TOKEN && action.kind().finishes());
    Outcome outcome =
        !inDoubt || holdsForEverySend || answer == Answer.UNKNOWN
            ? last
            : new Outcome(
                Answer.UNKNOWN, "one send is in doubt, and the last was answered " + answer);
    ClientContext.when(
        lease.renewal,
        renewed -> answered.complete(new Answered(outcome, firstSentMs)),
        answered::completeExceptionally);
  }
}
