package org.evbuf.simulator.check;

import static org.evbuf.simulator.check.Checker.NEVER;

import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import org.evbuf.protocol.KeptSpan;
import org.evbuf.protocol.RunChange;
import org.evbuf.protocol.RunSettings;
import org.evbuf.protocol.Stages;

/** What clients know of a run's holds and kept spans. Orders on its holds must not overlap. */
final class StageOrders {
  private final RunSettings settings;

  /** By stage, since when it is known to be held. */
  private final long[] heldAt = new long[Stages.ARCHIVE + 1];

  /** The spans that were ordered, and when each was acknowledged. */
  private final Map<KeptSpan, Long> keptAt = new LinkedHashMap<>();

  /** Since when the first stage can't be held. */
  private long resumedAt;

  StageOrders(RunSettings settings) {
    resumedAt = settings.stages().held() == 0 ? 0 : NEVER;
    this.settings = settings.withHold("", false);
    Arrays.setAll(heldAt, stage -> settings.stages().holds(stage) ? 0 : NEVER);
  }

  void onSent(RunChange change) {
    change.keptSpan().ifPresent(span -> keptAt.putIfAbsent(span, NEVER));
    change.hold().filter(order -> !order.held()).ifPresent(any -> Arrays.fill(heldAt, NEVER));
    change
        .hold()
        .filter(order -> order.held() && settings.withHold(order.stage(), true).stages().holds(0))
        .ifPresent(any -> resumedAt = NEVER);
  }

  void onDone(RunChange change, long moment) {
    change.keptSpan().ifPresent(span -> keptAt.merge(span, moment, Math::min));
    change
        .hold()
        .filter(order -> !order.held())
        .ifPresent(any -> resumedAt = Math.min(resumedAt, moment));
    Stages held =
        change
            .hold()
            .map(order -> settings.withHold(order.stage(), order.held()))
            .orElse(settings)
            .stages();
    Arrays.setAll(heldAt, stage -> Math.min(heldAt[stage], held.holds(stage) ? moment : NEVER));
  }

  /** A salvage may lose an order's entry, until the heir has followed the map. */
  void onSalvage() {
    Arrays.fill(heldAt, NEVER);
    keptAt.replaceAll((span, moment) -> NEVER);
  }

  boolean heldBefore(int stage, long moment) {
    return heldAt[stage] < moment;
  }

  boolean firstStageOpenSince(long moment) {
    return resumedAt < moment;
  }

  boolean mayKeep(long event) {
    return keptAt.keySet().stream().anyMatch(span -> span.covers(event));
  }

  boolean keptBefore(long event, long moment) {
    return !keptAt.isEmpty()
        && keptAt.entrySet().stream()
            .anyMatch(span -> span.getValue() < moment && span.getKey().covers(event));
  }
}
