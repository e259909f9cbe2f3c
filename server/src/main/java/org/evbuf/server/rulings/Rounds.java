package org.evbuf.server.rulings;

/**
 * A span of a slot's ranges by their rounds, with both its ends. A run with judges has at least
 * three slots, so no round is negative.
 */
public record Rounds(long first, long last) {
  static final Rounds ALL = new Rounds(0, Long.MAX_VALUE - 1);

  public Rounds {
    if (first < 0 || last < first || last == Long.MAX_VALUE) {
      throw new IllegalArgumentException("rounds " + first + " to " + last + " are no span");
    }
  }

  /** Those within a distance of the round. */
  static Rounds around(long round, long distance) {
    return new Rounds(Math.max(0, round - distance), round + Math.min(distance, ALL.last - round));
  }

  static Rounds after(long round, long count) {
    return new Rounds(round + 1, around(round, count).last);
  }

  public boolean contains(long round) {
    return first <= round && round <= last;
  }

  boolean overlaps(Rounds other) {
    return first <= other.last && other.first <= last;
  }

  /** Both, and the rounds between them. */
  Rounds and(Rounds other) {
    return new Rounds(Math.min(first, other.first), Math.max(last, other.last));
  }

  /** The two must overlap. */
  Rounds within(Rounds other) {
    return new Rounds(Math.max(first, other.first), Math.min(last, other.last));
  }
}
