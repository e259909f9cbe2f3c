package org.evbuf.audit.history;

import java.util.List;
import java.util.concurrent.ConcurrentLinkedQueue;

/** What the clients sent and got back, and the clock for it. Any thread may call it. */
public final class History {
  private final long originNs = System.nanoTime();
  private final ConcurrentLinkedQueue<Entry> entries = new ConcurrentLinkedQueue<>();

  public long nowUs() {
    return usAt(System.nanoTime());
  }

  /** Converts a reading of {@link System#nanoTime}. */
  public long usAt(long nanos) {
    return (nanos - originNs) / 1000;
  }

  public Interval since(long startUs) {
    return new Interval(startUs, nowUs());
  }

  public void add(Entry entry) {
    entries.add(entry);
  }

  public List<Entry> entries() {
    return List.copyOf(entries);
  }
}
