package org.evbuf.simulator.check;

import static org.evbuf.simulator.check.Checker.NEVER;

import java.util.Arrays;
import java.util.EnumMap;
import java.util.Map;
import java.util.stream.IntStream;
import org.evbuf.checker.ObservedClaim;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.Grant;
import org.evbuf.protocol.Queue;
import org.jspecify.annotations.Nullable;

/** What clients have learnt about one claim. Times without a unit are the checker's moments. */
final class Lease implements ObservedClaim {
  final Grant grant;
  final Queue queue;
  final int stage;

  /** Whether a kept span may have made a keep of its delete. */
  boolean mayBeOverruled;

  private final int leaseMs;
  private final long askedAt;
  final long grantedAt;

  /** Calls with its token that are under way, succeeded or ended in doubt. */
  private final Map<Action.Kind, Integer> mayHaveActed = new EnumMap<>(Action.Kind.class);

  private final Map<Action.Kind, Long> firstSentAt = new EnumMap<>(Action.Kind.class);

  /** The lease began, or was last renewed, no earlier than this. */
  long runsFromMs;

  /** From here on, clients knew that the token was no longer current. */
  long knownEndedAt = NEVER;

  long lastAcceptedSentAt;

  /** The release, delete or keep that succeeded. */
  Action.@Nullable Kind endedBy;

  Lease(
      Grant grant,
      Queue queue,
      int stage,
      int leaseMs,
      long askedAt,
      long askedMs,
      long grantedAt) {
    this.grant = grant;
    this.queue = queue;
    this.stage = stage;
    this.leaseMs = leaseMs;
    this.askedAt = askedAt;
    this.runsFromMs = askedMs;
    this.grantedAt = grantedAt;
  }

  /** The subdetectors that the grant says have no fragment. */
  static IntStream gaps(Grant grant) {
    return IntStream.concat(Arrays.stream(grant.missing()), Arrays.stream(grant.leftOut()));
  }

  static boolean lacks(Grant grant, int subdetector) {
    return gaps(grant).anyMatch(gap -> gap == subdetector);
  }

  @Override
  public Queue queue() {
    return queue;
  }

  @Override
  public long token() {
    return grant.token();
  }

  @Override
  public long askedAt() {
    return askedAt;
  }

  @Override
  public long grantedAt() {
    return grantedAt;
  }

  @Override
  public long lastAcceptedSentAt() {
    return lastAcceptedSentAt;
  }

  @Override
  public boolean endedIn(Action.Kind kind) {
    return endedBy == kind && !mayBeOverruled;
  }

  @Override
  public int leaseMs() {
    return leaseMs;
  }

  @Override
  public long leaseFromTime() {
    return runsFromMs;
  }

  void onSent(Action.Kind kind, long moment) {
    mayHaveActed.merge(kind, 1, Integer::sum);
    firstSentAt.putIfAbsent(kind, moment);
  }

  /** One call was told that it did nothing. */
  void onRefused(Action.Kind kind) {
    mayHaveActed.merge(kind, -1, Integer::sum);
  }

  long firstSentAt(Action.Kind kind) {
    return firstSentAt.getOrDefault(kind, NEVER);
  }

  boolean mayHave(Action.Kind kind) {
    return mayHaveActed.getOrDefault(kind, 0) > 0;
  }

  /** The checker asks only about the present. */
  @Override
  public boolean mayBeGivenUpBy(long nowMs) {
    return mayHave(Action.Kind.RELEASE)
        || mayHave(Action.Kind.GIVE_BACK)
        || mayHave(Action.Kind.DELETE)
        || mayHave(Action.Kind.PASS)
        || mayHave(Action.Kind.KEEP);
  }

  void knownEnded(long moment) {
    knownEndedAt = Math.min(knownEndedAt, moment);
  }
}
