package org.evbuf.server.events;

/** How far each of a run's readouts has got in a group. It is not saved. */
final class Reach {
  private static final long[] NOWHERE = {};

  /** By subdetector, the highest event that has its fragment, unsigned. */
  private long[] highest = NOWHERE;

  void onSaved(Event event, int subdetector) {
    if (highest.length == 0) {
      highest = new long[event.subdetectors];
    }
    raise(highest, subdetector, event.number);
  }

  void onRestored(Event event) {
    for (int subdetector = 0; subdetector < event.subdetectors; subdetector++) {
      if (event.has(subdetector)) {
        onSaved(event, subdetector);
      }
    }
  }

  /** For a run that holds no event, so that it takes no memory. */
  void clear() {
    highest = NOWHERE;
  }

  void extend(long[] reach) {
    for (int subdetector = 0; subdetector < Math.min(highest.length, reach.length); subdetector++) {
      raise(reach, subdetector, highest[subdetector]);
    }
  }

  static void raise(long[] reach, int subdetector, long event) {
    if (Long.compareUnsigned(event, reach[subdetector]) > 0) {
      reach[subdetector] = event;
    }
  }
}
