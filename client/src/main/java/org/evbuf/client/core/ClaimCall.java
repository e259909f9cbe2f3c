package org.evbuf.client.core;

import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.evbuf.client.Claim;
import org.evbuf.client.ClaimOptions;
import org.evbuf.protocol.Limits;
import org.evbuf.protocol.Request;
import org.evbuf.protocol.Selection;

/** A caller's claim, until it has events or its wait is over. */
final class ClaimCall {
  /** Longer than any process lives, and short enough to add to a time. */
  private static final long FOR_EVER_MS = Long.MAX_VALUE / 4;

  final ClaimOptions options;
  final CompletableFuture<List<Claim>> result;
  final long waitMs;
  final long waitUntilMs;

  /** Offers count as news for this call if they answer requests numbered above this. */
  final long afterSerial;

  /** Whether a request that is on its way asks for this call's events. */
  boolean served;

  /** The most events that it takes. A worker loop raises it as slots fall free. */
  int max;

  /** It ends as soon as no request is on its way for it. */
  boolean withdrawn;

  ClaimCall(
      ClaimOptions options, CompletableFuture<List<Claim>> result, long nowMs, long afterSerial) {
    check(options);
    this.options = options;
    this.max = options.max();
    this.result = result;
    this.waitMs = ms(options.maxWait());
    this.waitUntilMs = nowMs + waitMs;
    this.afterSerial = afterSerial;
  }

  static void check(ClaimOptions options) {
    Context.check("the most events of a claim", options.max(), 1, Limits.MAX_BATCH_EVENTS);
    Context.check("a lease in ms", ms(options.lease()), Limits.MIN_LEASE_MS, Limits.MAX_LEASE_MS);
    if (options.maxWait().isNegative() || options.longestHold().isNegative()) {
      throw Context.invalid("a claim's wait and longest hold can't be negative");
    }
  }

  static long ms(Duration duration) {
    return Math.min(FOR_EVER_MS, TimeUnit.MILLISECONDS.convert(duration));
  }

  /** Whether the events that one call's request brings would do for the other. */
  boolean mergesWith(ClaimCall other) {
    Selection mine = options.selection();
    Selection theirs = other.options.selection();
    return options.worker() == other.options.worker()
        && options.lease().equals(other.options.lease())
        && mine.all() == theirs.all()
        && Arrays.equals(mine.subdetectors(), theirs.subdetectors());
  }

  Request.Claim request(int max, long defaultWorker, long minAgeMs) {
    long worker = options.worker() == 0 ? defaultWorker : options.worker();
    return new Request.Claim(
        options.queue(),
        max,
        (int) ms(options.lease()),
        worker,
        options.selection(),
        options.runs(),
        minAgeMs);
  }
}
