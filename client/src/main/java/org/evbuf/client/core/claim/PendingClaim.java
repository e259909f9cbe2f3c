package org.evbuf.client.core.claim;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.evbuf.client.Claim;
import org.evbuf.client.ClaimOptions;
import org.evbuf.client.core.rpc.ClientContext;
import org.evbuf.protocol.Limits;
import org.evbuf.protocol.Request;

/** A caller's claim, until it has events or its wait is over. */
public final class PendingClaim {
  /** Longer than any process lives, and short enough to add to a time. */
  private static final long FOR_EVER_MS = Long.MAX_VALUE / 4;

  final ClaimOptions options;
  final CompletableFuture<List<Claim>> result;
  final int leaseMs;
  final long waitMs;
  final long waitUntilMs;

  /** Only offers that answer requests numbered above this were made after the call began. */
  final long afterSerial;

  /** Whether a claim request for this call is in flight. */
  boolean requested;

  /** The most events that it takes. A worker loop raises it as slots fall free. */
  int max;

  /** See {@link Request.Claim#patienceMs}. Only a worker loop knows what a wait would cost it. */
  int patienceMs;

  /** See {@link Request.Claim#longestLeaseMs}. Only a worker loop lets its leases grow. */
  int longestLeaseMs;

  /** See {@link Request.Claim#takesSuspect}. It may change while the call waits. */
  BooleanSupplier takesSuspect = () -> true;

  /** It asks for events that can't begin at once, so it ends as soon as the backlog does. */
  boolean needsBacklog;

  /** Whether its latest reply brought events whose lease may have run out. */
  boolean grantedTooLate;

  /** Cancelled: the call ends as soon as no request is in flight for it. */
  boolean withdrawn;

  PendingClaim(
      ClaimOptions options, CompletableFuture<List<Claim>> result, long nowMs, long afterSerial) {
    check(options);
    this.options = options;
    this.max = options.max();
    this.result = result;
    this.leaseMs = (int) ms(options.lease());
    this.longestLeaseMs = leaseMs;
    this.waitMs = ms(options.maxWait());
    this.waitUntilMs = nowMs + waitMs;
    this.afterSerial = afterSerial;
  }

  public static void check(ClaimOptions options) {
    ClientContext.check("the most events of a claim", options.max(), 1, Limits.MAX_BATCH_EVENTS);
    ClientContext.check(
        "a lease in ms", ms(options.lease()), Limits.MIN_LEASE_MS, Limits.MAX_LEASE_MS);
    if (options.maxWait().isNegative() || options.longestHold().isNegative()) {
      throw ClientContext.invalid("a claim's wait and longest hold can't be negative");
    }
  }

  public static long ms(Duration duration) {
    return Math.min(FOR_EVER_MS, TimeUnit.MILLISECONDS.convert(duration));
  }

  /** Whether the two calls can share a request, because its events would suit either. */
  boolean mergesWith(PendingClaim other) {
    return options.worker() == other.options.worker()
        && options.name().equals(other.options.name())
        && options.lease().equals(other.options.lease())
        && longestLeaseMs == other.longestLeaseMs
        && (patienceMs == 0) == (other.patienceMs == 0)
        && takesSuspect.getAsBoolean() == other.takesSuspect.getAsBoolean()
        && options.selection().equals(other.options.selection());
  }

  Request.Claim request(int max, long defaultWorker, String defaultName, long minAgeMs) {
    long worker = options.worker() == 0 ? defaultWorker : options.worker();
    return new Request.Claim(
        options.queue(),
        max,
        leaseMs,
        longestLeaseMs,
        worker,
        options.selection(),
        options.runs(),
        minAgeMs,
        patienceMs,
        takesSuspect.getAsBoolean(),
        options.name().isEmpty() ? defaultName : options.name());
  }
}
