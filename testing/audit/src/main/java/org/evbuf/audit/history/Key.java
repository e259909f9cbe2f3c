package org.evbuf.audit.history;

/** A fragment's name. */
public record Key(Event event, int subdetector) implements Comparable<Key> {
  public boolean within(Key first, Key last) {
    return first.compareTo(this) <= 0 && compareTo(last) <= 0;
  }

  @Override
  public int compareTo(Key other) {
    int order = event.compareTo(other.event);
    return order != 0 ? order : Integer.compare(subdetector, other.subdetector);
  }

  @Override
  public String toString() {
    return event + "/" + subdetector;
  }
}
