package org.evbuf.server.admission;

/** Names a <em>bucket</em>: 64 consecutive event numbers, whatever the run's own range width. */
record BucketKey(long run, long firstEvent) {
  /** So that a set of a bucket's events fits a {@code long}. */
  static final int EVENTS = Long.SIZE;

  static BucketKey of(long run, long event) {
    return new BucketKey(run, event - offsetOf(event));
  }

  static boolean shareOne(long event, long other) {
    return event - offsetOf(event) == other - offsetOf(other);
  }

  /** The event's place in its bucket. */
  static int offsetOf(long event) {
    return Math.floorMod(event, EVENTS);
  }
}
