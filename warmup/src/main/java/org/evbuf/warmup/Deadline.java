package org.evbuf.warmup;

import java.time.Duration;

/** A moment by {@link System#nanoTime}. */
record Deadline(long atNs) {
  static Deadline after(Duration time) {
    return new Deadline(System.nanoTime() + time.toNanos());
  }

  boolean passed() {
    return System.nanoTime() - atNs >= 0;
  }
}
