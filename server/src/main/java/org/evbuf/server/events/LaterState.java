package org.evbuf.server.events;

import org.jspecify.annotations.Nullable;

/**
 * Compares a replica's state with a later one of its group. Only a salvage takes a committed
 * fragment back, so short of that, one which the later state lacks proves a second history.
 */
public final class LaterState {
  private LaterState() {}

  /** An event that has finished there, and is forgotten, is no evidence either way. */
  public static boolean contradicts(EventMachine later, EventMachine own) {
    return own.index.active.inUse().stream()
        .anyMatch(run -> contradicts(later.index.runs.get(run.number), run));
  }

  private static boolean contradicts(@Nullable Run later, Run own) {
    return later != null
        && own.events.held().stream()
            .anyMatch(
                event -> {
                  Event there = later.events.get(event.number);
                  return there == null ? !later.forgot(event.number) : contradicts(there, event);
                });
  }

  private static boolean contradicts(Event later, Event own) {
    if (later.type != own.type) {
      return true;
    }
    for (int each = 0; each < Math.min(own.subdetectors, later.subdetectors); each++) {
      if (own.has(each)
          && later.compare(each, own.length(each), own.hash(each), own.fingerprint(each))
              == Likeness.OTHER) {
        return true;
      }
    }
    return false;
  }
}
