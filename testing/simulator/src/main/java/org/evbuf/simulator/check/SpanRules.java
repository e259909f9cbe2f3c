package org.evbuf.simulator.check;

import java.util.Collection;
import java.util.List;
import org.evbuf.protocol.SpanLedger;
import org.evbuf.simulator.world.Violation;

/** Holds a span's ledger against what clients know of its events. */
final class SpanRules {
  private SpanRules() {}

  static void check(Collection<EventHistory> events, long sentAt, SpanLedger ledger) {
    List<EventHistory> saved =
        events.stream()
            .filter(event -> event.keys.stream().anyMatch(key -> key.storedBefore(sentAt)))
            .toList();
    long mayHaveBegun =
        events.stream()
            .filter(event -> event.keys.stream().anyMatch(KeyHistory::mayBeStored))
            .count();
    long deleted = events.stream().filter(event -> event.deletedBefore(sentAt)).count();
    long mayBeDeleted = events.stream().filter(EventHistory::mayBeDeleted).count();
    require(
        saved.size() <= ledger.begun() + ledger.uncertain() && ledger.begun() <= mayHaveBegun,
        "events begun",
        ledger);
    require(
        deleted <= ledger.finished() + ledger.uncertain() && ledger.finished() <= mayBeDeleted,
        "events finished",
        ledger);
    ledger
        .finishedThrough()
        .ifPresent(
            through ->
                require(
                    saved.stream()
                        .allMatch(
                            event ->
                                event.mayBeDeleted()
                                    || Long.compareUnsigned(event.event, through) > 0),
                    "the number up to which all are finished",
                    ledger));
  }

  private static void require(boolean holds, String what, SpanLedger ledger) {
    if (!holds) {
      throw new Violation(Violation.Rule.EVERY_EVENT_FINISHES, "%s is wrong in %s", what, ledger);
    }
  }
}
