package org.evbuf.server.events;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;

/**
 * The lowest half-built event that each of a run's readouts offers to a full group. That shows how
 * far one has got of which no fragment gets in, and so none adds to its {@link Reach}.
 */
final class Waits {
  /**
   * @param confirmed whether the resends, which may start anywhere, have since come round to it
   */
  private record Wait(long event, long sinceMs, boolean confirmed) {}

  private final Int2ObjectMap<Wait> bySubdetector = new Int2ObjectOpenHashMap<>();

  void onOffered(Run run, long event, int subdetector, long nowMs) {
    if (!lacks(run, event, subdetector)) {
      return;
    }
    Wait wait = bySubdetector.get(subdetector);
    if (wait == null
        || Long.compareUnsigned(event, wait.event) < 0
        || !lacks(run, wait.event, subdetector)) {
      bySubdetector.put(subdetector, new Wait(event, nowMs, false));
    } else if (event == wait.event && nowMs - wait.sinceMs >= Front.RESEND_MS) {
      bySubdetector.put(subdetector, new Wait(event, wait.sinceMs, true));
    }
  }

  void extend(long[] reach) {
    for (Int2ObjectMap.Entry<Wait> each : bySubdetector.int2ObjectEntrySet()) {
      if (each.getValue().confirmed) {
        Reach.raise(reach, each.getIntKey(), each.getValue().event);
      }
    }
  }

  private static boolean lacks(Run run, long number, int subdetector) {
    Event event = run.events.get(number);
    return event != null && event.stage == Stage.FILLING && !event.has(subdetector);
  }
}
