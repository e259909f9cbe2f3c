package org.evbuf.simulator.check;

import static org.evbuf.simulator.check.Checker.NEVER;
import static org.evbuf.simulator.world.Violation.Rule.READS_SEE_ALL_SAVED;
import static org.evbuf.simulator.world.Violation.Rule.REFUSED_NOT_DROPPED;
import static org.evbuf.simulator.world.Violation.Rule.SAVED_ONCE_ACKNOWLEDGED;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.evbuf.checker.PutOutcome;
import org.evbuf.checker.Rules;
import org.evbuf.simulator.world.Violation;
import org.jspecify.annotations.Nullable;

/** What clients have learnt about one key: the values sent, and which of them it has, if any. */
final class KeyHistory {
  /** One of the values that were sent for the key. */
  static final class Value {
    private final byte[] bytes;

    /** Calls that are under way, saved it or ended in doubt. Only these can have stored it. */
    private int mayHaveStored;

    private boolean lostConflict;

    private Value(byte[] bytes) {
      this.bytes = bytes;
    }

    private PutOutcome outcome() {
      return mayHaveStored > 0 ? PutOutcome.IN_DOUBT : PutOutcome.REFUSED;
    }
  }

  final Key key;
  long firstSentUs = NEVER;
  private final List<Value> values = new ArrayList<>();
  private @Nullable Value stored;
  private long knownStoredAt = NEVER;

  /** A put was told that it came too late, or a claim that the fragment is missing. */
  private boolean absentForGood;

  KeyHistory(Key key) {
    this.key = key;
  }

  Value onSent(byte[] bytes) {
    Value value = find(bytes);
    if (value == null) {
      value = new Value(bytes);
      values.add(value);
    }
    value.mayHaveStored++;
    return value;
  }

  /** One call that sent this value was told that it stored nothing. */
  void onRefused(Value value) {
    value.mayHaveStored--;
    audit();
  }

  void onConflict(Value value) {
    value.lostConflict = true;
    if (values.stream().noneMatch(other -> other != value && other.mayHaveStored > 0)) {
      throw new Violation(SAVED_ONCE_ACKNOWLEDGED, "%s: a conflict with no other value", key);
    }
    onRefused(value);
  }

  /** A put was acknowledged, or a read or a claim returned these bytes. */
  void onStored(byte[] bytes, long moment) {
    Value value = find(bytes);
    if (value == null) {
      throw new Violation(READS_SEE_ALL_SAVED, "%s has bytes that nobody sent", key);
    }
    if (stored != null && stored != value) {
      throw new Violation(SAVED_ONCE_ACKNOWLEDGED, "%s has had two values", key);
    }
    stored = value;
    knownStoredAt = Math.min(knownStoredAt, moment);
    audit();
  }

  void onAbsentForGood() {
    absentForGood = true;
    audit();
  }

  private PutOutcome outcome() {
    if (stored != null) {
      return PutOutcome.SAVED;
    } else if (values.isEmpty()) {
      return PutOutcome.NEVER_SENT;
    }
    return !absentForGood && values.stream().anyMatch(value -> value.mayHaveStored > 0)
        ? PutOutcome.IN_DOUBT
        : PutOutcome.REFUSED;
  }

  boolean mayBeStored() {
    return Rules.mayShow(outcome());
  }

  long knownStoredAt() {
    return knownStoredAt;
  }

  /** Whether a call other than the one that has just sent this value may have stored it. */
  boolean storedByAnotherCall(Value value) {
    return value.mayHaveStored > 1;
  }

  boolean storedBefore(long moment) {
    return knownStoredAt < moment;
  }

  private void audit() {
    if (absentForGood && !Rules.mayBeMissing(outcome())) {
      throw new Violation(SAVED_ONCE_ACKNOWLEDGED, "%s was saved, yet is said to be absent", key);
    }
    if (stored != null && stored.lostConflict) {
      throw new Violation(SAVED_ONCE_ACKNOWLEDGED, "%s conflicted with its own value", key);
    }
    if (stored != null && !Rules.mayShow(stored.outcome())) {
      throw new Violation(REFUSED_NOT_DROPPED, "%s has a value that was always refused", key);
    }
  }

  private @Nullable Value find(byte[] bytes) {
    return values.stream().filter(v -> Arrays.equals(v.bytes, bytes)).findFirst().orElse(null);
  }
}
