package org.evbuf.simulator.check;

import static org.evbuf.simulator.world.Violation.Rule.SAVED_ONCE_ACKNOWLEDGED;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.evbuf.protocol.TriggerTypes;
import org.evbuf.simulator.world.Violation;
import org.jspecify.annotations.Nullable;

/** What clients have learnt about one event's trigger type, of which it may only ever have one. */
final class TypeHistory {
  private final Object event;
  private final TriggerTypes types;

  /** By type, the puts that are under way, were saved or ended in doubt. */
  private final Map<String, Integer> mayHaveBegun = new HashMap<>();

  private final Set<String> toldWrong = new HashSet<>();
  private @Nullable String known;

  TypeHistory(Object event, TriggerTypes types) {
    this.event = event;
    this.types = types;
  }

  void onSent(String type) {
    mayHaveBegun.merge(type, 1, Integer::sum);
  }

  /** One put of this type was told that it stored nothing. */
  void onRefused(String type) {
    mayHaveBegun.merge(type, -1, Integer::sum);
    audit();
  }

  void onToldWrong(String type) {
    toldWrong.add(type);
    if (mayHaveBegun.keySet().stream().noneMatch(other -> !other.equals(type) && mayBe(other))) {
      throw new Violation(SAVED_ONCE_ACKNOWLEDGED, "%s: WRONG_TYPE with no other type", event);
    }
    onRefused(type);
  }

  /** A put of this type was saved or conflicted, or a claim named it. */
  void onShown(String type) {
    if (known != null && !known.equals(type)) {
      throw new Violation(
          SAVED_ONCE_ACKNOWLEDGED, "%s has had two types, %s and %s", event, known, type);
    }
    known = type;
    audit();
  }

  private void audit() {
    if (types.exist() && known != null && (toldWrong.contains(known) || !mayBe(known))) {
      throw new Violation(
          SAVED_ONCE_ACKNOWLEDGED, "%s is of type '%s', which was refused", event, known);
    }
  }

  private boolean mayBe(String type) {
    return mayHaveBegun.getOrDefault(type, 0) > 0;
  }

  /** Whether the event is whole without this subdetector, whichever type it has. */
  boolean surelyLacks(int subdetector) {
    return known != null && !types.admit(types.numberOf(known), subdetector);
  }

  boolean surelyHas(int subdetector) {
    return !types.exist() || (known != null && !surelyLacks(subdetector));
  }
}
