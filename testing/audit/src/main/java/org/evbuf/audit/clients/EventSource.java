package org.evbuf.audit.clients;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import org.evbuf.audit.history.Event;

/**
 * What the clients share: the next event's number, and recent fragments. Any thread may call it.
 */
final class EventSource {
  static final int SUBDETECTORS = 4;
  static final int RANGE_WIDTH = 4;
  private static final int REMEMBERED = 1 << 15;

  private final List<PlannedFragment> recent = new ArrayList<>();
  private final Set<Event> undecodable = new HashSet<>();
  private final Map<Long, Integer> subdetectorsByRun = new HashMap<>();
  private long remembered;
  private Event next = new Event(0, 0);
  private Optional<Event> lastClaimed = Optional.empty();

  synchronized void switchTo(Event first, int subdetectors) {
    next = first;
    subdetectorsByRun.put(first.run(), subdetectors);
  }

  synchronized int subdetectorsOf(long run) {
    return Objects.requireNonNull(subdetectorsByRun.get(run), "the run was never opened");
  }

  /** The first of so many consecutive new events. */
  synchronized Event take(int events) {
    Event first = next;
    next = next.plus(events);
    return first;
  }

  synchronized void makeUndecodable(Event event) {
    undecodable.add(event);
  }

  /** Whether every filter releases this event. */
  synchronized boolean isUndecodable(Event event) {
    return undecodable.contains(event);
  }

  synchronized void noteClaimed(Event event) {
    lastClaimed = Optional.of(event);
  }

  /** Its worker is probably about to finish it. */
  synchronized Optional<Event> lastClaimed() {
    return lastClaimed;
  }

  synchronized void remember(PlannedFragment piece) {
    if (recent.size() < REMEMBERED) {
      recent.add(piece);
    } else {
      recent.set((int) (remembered % REMEMBERED), piece);
    }
    remembered++;
  }

  /** Each power of two of age is as likely: still on its way, claimed, deleted or long gone. */
  synchronized Optional<PlannedFragment> recall(SplittableRandom random) {
    if (recent.isEmpty()) {
      return Optional.empty();
    }
    long age = (long) Math.pow(recent.size(), random.nextDouble()) - 1;
    return Optional.of(recent.get((int) ((remembered - 1 - age) % REMEMBERED)));
  }
}
