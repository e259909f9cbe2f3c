package org.evbuf.server.events;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.evbuf.protocol.Ledger;
import org.evbuf.protocol.TriggerType;
import org.evbuf.protocol.TriggerTypes;
import org.evbuf.protocol.TypeBacklog;

/** One group's share of a run's trigger types: their events' cells, and their ledgers. */
final class RunTypes {
  static final RunTypes NONE = new RunTypes(TriggerTypes.NONE);

  /** Estimates for a type, with its queues, and for each 64 subdetectors of it. */
  private static final int TYPE_HEAP_BYTES = 600;

  private static final int WORD_HEAP_BYTES = 40;

  private static final class OfType {
    final CellPlaces places;
    final StageCounts counts = new StageCounts();
    long begun;

    /** When a filter last claimed one, in log time, or -1. It is not saved. */
    long claimedMs = -1;

    OfType(TriggerType type) {
      places = new CellPlaces(type.subdetectors());
    }
  }

  final TriggerTypes declared;
  final long heapBytes;
  private final OfType[] all;

  RunTypes(TriggerTypes declared) {
    this.declared = declared;
    all = declared.all().stream().map(OfType::new).toArray(OfType[]::new);
    heapBytes =
        declared.all().stream()
            .mapToLong(type -> TYPE_HEAP_BYTES + (long) WORD_HEAP_BYTES * type.words().size())
            .sum();
  }

  /** The highest number that an event's type can have. */
  int last() {
    return all.length;
  }

  CellPlaces placesOf(int type) {
    return all[type - 1].places;
  }

  /** Whether a call that names these types, or none, wants the events of this one. */
  boolean isAmong(int type, List<String> names) {
    return names.isEmpty() || names.contains(declared.nameOf(type));
  }

  void onBegun(Event event) {
    if (event.type != TriggerTypes.UNTYPED) {
      all[event.type - 1].begun++;
    }
  }

  void count(Event event, int change) {
    if (event.type != TriggerTypes.UNTYPED) {
      all[event.type - 1].counts.add(event, change);
    }
  }

  void onClaimedByFilter(Event event, long nowMs) {
    if (event.type != TriggerTypes.UNTYPED) {
      all[event.type - 1].claimedMs = nowMs;
    }
  }

  /** As {@link TypeBacklog#sinceClaimMs}. */
  long sinceClaimMs(int type, long nowMs) {
    OfType its = all[type - 1];
    if (its.counts.withFilters() > 0) {
      return 0;
    }
    return its.claimedMs < 0 ? Long.MAX_VALUE : Math.max(0, nowMs - its.claimedMs);
  }

  /** What a checkpoint has of them. The other counts follow from the events. */
  List<Long> begun() {
    return Arrays.stream(all).map(type -> type.begun).toList();
  }

  void restore(List<Long> begun) {
    for (int i = 0; i < begun.size(); i++) {
      all[i].begun = begun.get(i);
    }
  }

  List<Ledger.OfType> ledgers() {
    List<Ledger.OfType> ledgers = new ArrayList<>(all.length);
    for (int type = 1; type <= all.length; type++) {
      ledgers.add(all[type - 1].counts.ledger(declared.nameOf(type), all[type - 1].begun));
    }
    return ledgers;
  }
}
