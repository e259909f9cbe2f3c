package org.evbuf.server.events;

import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * A run's filling events that lack only subdetectors which were left out. Most readouts of such a
 * subdetector may be alive and a little behind, so the owner waits a while before it marks these.
 * Nothing here is saved: a new owner waits again.
 */
final class LeftOutWait {
  /** Longer than a readout's usual lag, and over before the event's late copies are due. */
  static final int WAIT_MS = 2_000;

  /** For a fragment that is known to exist. It ends, as such events may hold all the room. */
  static final int WAIT_FOR_REFUSED_MS = 30_000;

  /** By event, when it last got a fragment or was left out. The longest wait is first. */
  private final Long2LongLinkedOpenHashMap sinceMs = new Long2LongLinkedOpenHashMap(0);

  private final LongSet refused = new LongOpenHashSet(0);
  private long restartedMs;

  /** For new leave-outs. The events that were waiting already keep their times. */
  void findAll(Run run, long nowMs) {
    sinceMs
        .keySet()
        .removeIf(
            (long number) ->
                !run.leftOut().complete(Objects.requireNonNull(run.events.get(number))));
    for (Event event = run.filling.first; event != null; event = event.next) {
      if (!includes(event)) {
        startIfComplete(event, nowMs);
      }
    }
  }

  void startIfComplete(Event event, long nowMs) {
    if (event.run.leftOut().complete(event)) {
      sinceMs.putAndMoveToLast(event.number, nowMs);
    }
  }

  /** One of the event's fragments has found no room. */
  void onRefused(long event) {
    if (sinceMs.containsKey(event)) {
      refused.add(event);
    }
  }

  void onBuilt(Event event) {
    refused.remove(event.number);
    sinceMs.remove(event.number);
  }

  boolean includes(Event event) {
    return sinceMs.containsKey(event.number);
  }

  int size() {
    return sinceMs.size();
  }

  /** A follower's times were only estimates, which may lie far ahead. */
  void onTakeOver(long nowMs) {
    sinceMs.replaceAll((event, estimateMs) -> nowMs);
    restart(nowMs);
  }

  void restart(long nowMs) {
    restartedMs = nowMs;
  }

  List<Long> overdue(Deadlines deadlines, int max) {
    List<Long> events = new ArrayList<>();
    for (Long2LongMap.Entry since : sinceMs.long2LongEntrySet()) {
      long fromMs = Math.max(since.getLongValue(), restartedMs);
      if (events.size() == max || !deadlines.passed(fromMs + WAIT_MS, 2 * WAIT_MS)) {
        break;
      } else if (!refused.contains(since.getLongKey())
          || deadlines.passed(fromMs + WAIT_FOR_REFUSED_MS, WAIT_FOR_REFUSED_MS)) {
        events.add(since.getLongKey());
      }
    }
    return events;
  }
}
