package org.evbuf.audit.history;

/** An event's name. The number is unsigned. */
public record Event(long run, long number) implements Comparable<Event> {
  public Key key(int subdetector) {
    return new Key(this, subdetector);
  }

  public Event plus(long events) {
    return new Event(run, number + events);
  }

  @Override
  public int compareTo(Event other) {
    return run != other.run
        ? Long.compare(run, other.run)
        : Long.compareUnsigned(number, other.number);
  }

  @Override
  public String toString() {
    return run + "/" + Long.toUnsignedString(number);
  }
}
