package org.evbuf.server.events;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Waiting events that are kept out of their queue for a while, because claims of them failed. */
final class Backoff {
  private static final int FIRST_DELAY_MS = 50;
  static final int MAX_DELAY_MS = 30_000;
  private static final int SLOT_MS = 25;

  /** By the end of the slot in which their delay ends. */
  private final NavigableMap<Long, EventList> slots = new TreeMap<>();

  /**
   * None after a first failure, and then twice as long each time. The token cuts it by up to half,
   * which parts events that failed together in the same way on every replica.
   */
  static int delayMs(int failures, long token) {
    if (failures < 2) {
      return 0;
    }
    int halfMs = Math.min(MAX_DELAY_MS, FIRST_DELAY_MS << Math.min(failures - 2, 16)) / 2;
    return halfMs + Math.floorMod(HashCommon.murmurHash3(token), halfMs + 1);
  }

  /** Holds the event until its {@link Event#dueMs}. */
  void add(Event event) {
    slots
        .computeIfAbsent((event.dueMs + SLOT_MS - 1) / SLOT_MS * SLOT_MS, endMs -> new EventList())
        .addLast(event);
  }

  /** The last to be due comes first. */
  Stream<Event> latestFirst() {
    return slots.descendingMap().values().stream().flatMap(EventList::lastFirst);
  }

  boolean anyDue(long nowMs) {
    return !slots.isEmpty() && slots.firstKey() <= nowMs;
  }

  void takeDue(long nowMs, Consumer<Event> requeue) {
    while (anyDue(nowMs)) {
      slots.pollFirstEntry().getValue().all().forEach(requeue);
    }
  }
}
