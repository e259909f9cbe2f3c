package org.evbuf.simulator.check;

import static org.evbuf.protocol.Action.Kind.DELETE;
import static org.evbuf.protocol.Action.Kind.GIVE_BACK;
import static org.evbuf.protocol.Action.Kind.KEEP;
import static org.evbuf.protocol.Action.Kind.RENEW;
import static org.evbuf.simulator.check.Checker.NEVER;
import static org.evbuf.simulator.world.Violation.Rule.ONE_FENCED_CLAIM;

import com.google.errorprone.annotations.FormatMethod;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evbuf.checker.Breach;
import org.evbuf.checker.Rules;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.Grant;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.RunSettings;
import org.evbuf.protocol.Runs;
import org.evbuf.simulator.world.Violation;
import org.jspecify.annotations.Nullable;

/**
 * What clients have learnt about one event. Replies arrive in any order, but tokens give the order
 * in which the claims really followed each other.
 */
final class EventHistory {
  final long run;
  final long event;
  final List<KeyHistory> keys;
  final TypeHistory type;

  private final Rules rules;
  private final StageOrders orders;
  private final NavigableMap<Long, Lease> leases = new TreeMap<>();

  /** Those that are under way, or ended in doubt. */
  private int unansweredTakeBacks;

  private long takeBackAnsweredMs = -1;
  private final Set<Long> takenBack = new HashSet<>();

  private long firstDeleteSentMs = NEVER;
  private long knownDeletedAt = NEVER;
  private long discardSentAt = NEVER;

  EventHistory(long run, long event, RunSettings settings, Rules rules, StageOrders orders) {
    this.orders = orders;
    this.rules = rules;
    this.run = run;
    this.event = event;
    type = new TypeHistory(this, settings.types());
    keys =
        IntStream.range(0, settings.subdetectors())
            .mapToObj(s -> new KeyHistory(new Key(run, event, s)))
            .toList();
  }

  /** Those that it has if it is whole, and perhaps more while its type is unknown. */
  Stream<KeyHistory> ownKeys() {
    return keys.stream().filter(each -> !type.surelyLacks(each.key.subdetector()));
  }

  Lease lease(long token) {
    return Objects.requireNonNull(leases.get(token), "a token that was never granted");
  }

  /** An operator was told that its call ended this claim. */
  void onTakenBack(long token, long moment) {
    takenBack.add(token);
    Lease lease = leases.get(token);
    if (lease != null) {
      lease.knownEnded(moment);
      requireOneEnding(lease);
    }
  }

  private void requireOneEnding(Lease lease) {
    require(
        lease.endedBy == null || !lease.endedBy.finishes() || !takenBack.contains(lease.token()),
        "token %d was taken back, yet its %s won",
        lease.token(),
        lease.endedBy);
  }

  /** The claim before this one, of those that reached a worker. */
  @Nullable Lease before(Lease lease) {
    Map.Entry<Long, Lease> entry = leases.lowerEntry(lease.token());
    return entry == null ? null : entry.getValue();
  }

  /** How many earlier claims in this one's queue are sure to have been released or run out. */
  long failuresBefore(Lease lease) {
    return leases.headMap(lease.token()).values().stream()
        .filter(earlier -> earlier.stage == lease.stage && !earlier.mayHave(GIVE_BACK))
        .filter(earlier -> !mayHaveBeenTakenBack(earlier))
        .count();
  }

  void onTakeBackSent() {
    unansweredTakeBacks++;
  }

  void onTakeBackAnswered(long nowMs) {
    unansweredTakeBacks--;
    takeBackAnsweredMs = nowMs;
  }

  /** Not if it was claimed or renewed after every such call had its answer. */
  boolean mayHaveBeenTakenBack(Lease lease) {
    return unansweredTakeBacks > 0
        || lease.runsFromMs <= takeBackAnsweredMs
        || isLastBeforeItsSpan(lease);
  }

  /** A new span takes an archiver's claim back. */
  private boolean isLastBeforeItsSpan(Lease lease) {
    var next = leases.higherEntry(lease.token());
    return lease.queue == Queue.KEPT
        && lease.endedBy == null
        && !lease.grant.streams().contains(Decisions.SPAN)
        && next != null
        && next.getValue().grant.streams().contains(Decisions.SPAN);
  }

  void onGranted(Lease lease) {
    leases.put(lease.token(), lease);
    for (Lease other : leases.values()) {
      if (other.token() < lease.token()) {
        other.knownEnded(lease.grantedAt);
      } else if (other != lease) {
        lease.knownEnded(other.grantedAt);
      }
    }
    checkAgainstOthers(lease);
    boolean inSpan = lease.grant.streams().contains(Decisions.SPAN);
    require(!inSpan || orders.mayKeep(event), "it is in a span that nobody kept");
    require(
        inSpan || lease.queue == Queue.READY || !orders.keptBefore(event, lease.askedAt()),
        "an archiver got it without its span's stream");
    require(
        lease.queue == Queue.KEPT || !orders.keptBefore(event, lease.askedAt()),
        "a filter got it after its span was kept");
    if (lease.queue == Queue.READY && lease.stage > 0) {
      requirePassed(lease);
    } else if (lease.grant.stream().equals(Decisions.SPAN)) {
      require(
          leases.values().stream().noneMatch(other -> other.endedBy == KEEP),
          "its span has cost it the streams of its keep");
      requireResultOfLastPass(lease);
    } else if (lease.queue == Queue.KEPT && !lease.grant.quarantined()) {
      boolean kept = leases.values().stream().anyMatch(other -> other.mayHave(KEEP));
      require(kept, "an archiver got it, though no filter kept it");
      Lease keeper =
          leases.values().stream()
              .filter(other -> other.queue == Queue.READY)
              .reduce((first, second) -> second)
              .orElseThrow();
      require(
          Decisions.carries(lease.grant, keeper.token()),
          "an archiver got other streams or another result than token %d gave",
          keeper.token());
    }
  }

  /** That is the last one which is known to have won, or a later one which may have. */
  private void requireResultOfLastPass(Lease lease) {
    for (Lease earlier : leases.headMap(lease.token(), false).descendingMap().values()) {
      if (earlier.mayHave(Action.Kind.PASS)
          && Arrays.equals(Decisions.of(earlier.token()).result(), lease.grant.result())) {
        return;
      }
      require(earlier.endedBy != Action.Kind.PASS, "its span has cost it the result of its pass");
    }
  }

  private void requirePassed(Lease lease) {
    boolean passed =
        leases.values().stream()
            .filter(other -> other.stage < lease.stage)
            .reduce((first, second) -> second)
            .filter(last -> last.mayHave(Action.Kind.PASS))
            .filter(
                last -> Arrays.equals(Decisions.of(last.token()).result(), lease.grant.result()))
            .isPresent();
    require(passed, "stage %d got it without a pass, or with another result", lease.stage);
  }

  void onSent(Lease lease, Action.Kind kind, long moment, long nowMs) {
    lease.onSent(kind, moment);
    if (kind == DELETE) {
      firstDeleteSentMs = Math.min(firstDeleteSentMs, nowMs);
    }
  }

  /** An action that began at {@code sentAt} succeeded. */
  void onAccepted(Lease lease, Action.Kind kind, long sentAt, long now) {
    // The repeat of a delete or keep that won is accepted again.
    requireCurrent(lease, kind.finishes() ? lease.firstSentAt(kind) : sentAt, kind.name());
    if (kind != RENEW) {
      boolean first = lease.endedBy == null || lease.endedBy == kind;
      require(first, "token %d did both %s and %s", lease.token(), lease.endedBy, kind);
      lease.endedBy = kind;
      requireOneEnding(lease);
      lease.knownEnded(now);
      lease.mayBeOverruled = kind == DELETE && lease.queue == Queue.READY && orders.mayKeep(event);
      knownDeletedAt = lease.endedIn(DELETE) ? Math.min(knownDeletedAt, now) : knownDeletedAt;
      checkAgainstOthers(lease);
    }
  }

  void requireCurrent(Lease lease, long sentAt, String call) {
    require(
        rules.mayAccept(sentAt, lease.knownEndedAt), "%s took stale token %d", call, lease.token());
    lease.lastAcceptedSentAt = Math.max(lease.lastAcceptedSentAt, sentAt);
  }

  private void checkAgainstOthers(Lease lease) {
    leases.headMap(lease.token()).values().forEach(older -> checkPair(older, lease));
    leases.tailMap(lease.token(), false).values().forEach(newer -> checkPair(lease, newer));
  }

  private void checkPair(Lease older, Lease newer) {
    Breach breach = rules.between(older, newer);
    if (breach != null) {
      throw new Violation(
          ONE_FENCED_CLAIM,
          "%s, tokens %d and %d: %s",
          this,
          older.token(),
          newer.token(),
          breach.description());
    }
    require(
        older.stage + (older.endedBy == Action.Kind.PASS ? 1 : 0) <= newer.stage,
        "token %d is of a stage that it had left",
        newer.token());
    if (older.stage == newer.stage && older.grant.attempt() >= newer.grant.attempt()) {
      throw new Violation(ONE_FENCED_CLAIM, "%s: token %d repeats an attempt", this, newer.token());
    }
    require(
        older.grant.incomplete() == newer.grant.incomplete(),
        "two claims disagree on whether it is complete");
  }

  long firstSentMs() {
    return keys.stream().mapToLong(key -> key.firstSentUs).min().orElseThrow() / 1000;
  }

  boolean saved() {
    return keys.stream().anyMatch(key -> key.storedBefore(NEVER));
  }

  boolean mayBeDeleted() {
    if (discardSentAt != NEVER && !knownKept() && !orders.keptBefore(event, discardSentAt)) {
      return true;
    }
    for (Lease lease : leases.values()) {
      if (lease.mayHave(DELETE) && !superseded(lease) && !isOverruled(lease)) {
        return true;
      }
    }
    return false;
  }

  private boolean isOverruled(Lease lease) {
    return lease.queue == Queue.READY && orders.keptBefore(event, lease.firstSentAt(DELETE));
  }

  /** Whether such a token's keep may have won while no span had the event. */
  boolean mayBeKeptOnlyBy(LongPredicate token) {
    return leases.values().stream()
        .filter(lease -> lease.mayHave(KEEP) && token.test(lease.token()))
        .anyMatch(lease -> !orders.keptBefore(event, lease.firstSentAt(KEEP)));
  }

  /** The streams in whose files its last archiver put it. None if no archiver got it. */
  List<String> archivedIn() {
    if (leases.isEmpty() || leases.lastEntry().getValue().queue != Queue.KEPT) {
      return List.of();
    }
    Grant grant = leases.lastEntry().getValue().grant;
    return grant.streams().isEmpty()
        ? List.of(Runs.nameOfNoStream(grant.quarantined()))
        : grant.streams();
  }

  private boolean knownKept() {
    for (Lease lease : leases.values()) {
      if (lease.queue == Queue.KEPT || lease.endedBy == KEEP) {
        return true;
      }
    }
    return false;
  }

  void onDiscardSent(long moment, long nowMs) {
    discardSentAt = Math.min(discardSentAt, moment);
    firstDeleteSentMs = Math.min(firstDeleteSentMs, nowMs);
  }

  void onKnownDiscarded(long moment) {
    leases.values().stream()
        .filter(lease -> lease.queue == Queue.READY)
        .forEach(lease -> lease.knownEnded(moment));
  }

  private boolean superseded(Lease lease) {
    return leases.lastKey() > lease.token();
  }

  boolean deletedBefore(long moment) {
    return knownDeletedAt < moment;
  }

  long firstDeleteSentMs() {
    return firstDeleteSentMs;
  }

  @FormatMethod
  void require(boolean holds, String format, @Nullable Object... arguments) {
    if (!holds) {
      throw new Violation(ONE_FENCED_CLAIM, "%s: %s", this, format.formatted(arguments));
    }
  }

  @Override
  public String toString() {
    return "event " + run + "/" + Long.toUnsignedString(event);
  }
}
