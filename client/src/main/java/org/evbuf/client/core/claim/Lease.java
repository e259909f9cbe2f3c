package org.evbuf.client.core.claim;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.evbuf.client.Claim;
import org.evbuf.client.Fragment;
import org.evbuf.client.Outcome;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.Decision;
import org.evbuf.protocol.Grant;
import org.evbuf.protocol.Queues;
import org.evbuf.protocol.Selection;
import org.jspecify.annotations.Nullable;

/** A claim in a worker's hands. Any thread may call its public methods. */
final class Lease implements Claim {
  final int group;
  final int leaseMs;

  /** When the claim was sent: the owner's timer can't have started sooner. */
  final long claimedMs;

  /** When the claim, or its last accepted renewal, was sent. */
  long runsFromMs;

  /** With three, two renewals in a row may fail before the lease runs out. */
  int renewalsPerLease = 3;

  long renewAtMs;
  long longestHoldMs;
  long holdUntilMs;
  volatile boolean renewalsStopped;

  /** Whether an automatic renewal is planned or under way. */
  boolean renewing;

  /** Gets each automatic renewal as it falls due, and runs it once the holder is known to live. */
  Consumer<Runnable> whenAlive = Runnable::run;

  /** Is called with the outcome of each automatic renewal. */
  Consumer<ActionBatcher.Answered> onRenewal = answered -> {};

  /** The latest automatic renewal. It completes after {@link #onRenewal} has run. */
  CompletableFuture<?> renewal = CompletableFuture.completedFuture(null);

  /** Orders leases that are due in the same millisecond. */
  long number;

  boolean ended;

  /** Narrower for a claim that only its adopter's word places in a queue. */
  Queues queues = Queues.ALL;

  private final LeaseManager leases;
  private final Grant grant;
  private final Selection selection;
  private volatile @Nullable List<Fragment> carried;

  Lease(
      LeaseManager leases,
      int group,
      Grant grant,
      @Nullable List<Fragment> carried,
      Selection selection,
      int leaseMs,
      long claimedMs) {
    this.leases = leases;
    this.group = group;
    this.grant = grant;
    this.carried = carried;
    this.selection = selection;
    this.leaseMs = leaseMs;
    this.claimedMs = claimedMs;
    this.runsFromMs = claimedMs;
  }

  @Override
  public Grant grant() {
    return grant;
  }

  @Override
  public long sentNanos() {
    return TimeUnit.MILLISECONDS.toNanos(claimedMs);
  }

  @Override
  public CompletableFuture<List<Fragment>> fragments() {
    List<Fragment> here = carried;
    return here == null ? read(selection) : CompletableFuture.completedFuture(here);
  }

  /** Frees the fragments, which would otherwise stay until the verdict is answered. */
  void dropFragments() {
    carried = null;
  }

  @Override
  public void stopRenewing() {
    renewalsStopped = true;
  }

  @Override
  public CompletableFuture<List<Fragment>> read(Selection selection) {
    return leases.read(this, selection);
  }

  @Override
  public CompletableFuture<Outcome> renew() {
    return leases.act(this, action(Action.Kind.RENEW, ""), Decision.NO_RESULT);
  }

  @Override
  public CompletableFuture<Outcome> release() {
    return leases.act(this, action(Action.Kind.RELEASE, ""), Decision.NO_RESULT);
  }

  @Override
  public CompletableFuture<Outcome> delete() {
    return leases.act(this, action(Action.Kind.DELETE, ""), Decision.NO_RESULT);
  }

  @Override
  public CompletableFuture<Outcome> keep(String stream) {
    return leases.act(this, action(Action.Kind.KEEP, stream), Decision.NO_RESULT);
  }

  @Override
  public CompletableFuture<Outcome> keep(List<String> streams, byte[] result) {
    return leases.act(
        this, action(Action.Kind.KEEP, String.join(",", streams)), Decision.copyOf(result));
  }

  @Override
  public CompletableFuture<Outcome> giveBack() {
    return leases.act(this, action(Action.Kind.GIVE_BACK, ""), Decision.NO_RESULT);
  }

  @Override
  public CompletableFuture<Outcome> pass(String stage, byte[] result) {
    return leases.act(this, action(Action.Kind.PASS, stage), Decision.copyOf(result));
  }

  Action action(Action.Kind kind, String stream) {
    return new Action(kind, run(), event(), token(), stream, queues);
  }

  @Override
  public String toString() {
    return "run " + run() + ", event " + Long.toUnsignedString(event()) + ", token " + token();
  }
}
