package org.evbuf.protocol;

/**
 * How many puts ended unsaved, as their callers were told. A fragment that is put again and refused
 * again counts again. Stored: don't change its components.
 *
 * @param closed those that no resend can save: the run or event was closed or finished, the key had
 *     another value, or the put was invalid
 * @param inDoubt those that ended in {@code UNKNOWN}, and so may be saved after all
 */
public record RefusalCounts(
    long full, long overloaded, long noMajority, long closed, long inDoubt) {
  public static final RefusalCounts NONE = new RefusalCounts(0, 0, 0, 0, 0);

  public RefusalCounts {
    if ((full | overloaded | noMajority | closed | inDoubt) < 0) {
      throw new IllegalArgumentException("a count of refusals can't be negative");
    }
  }

  /** The sums stop at the largest number, since stored counts must stay valid. */
  public RefusalCounts plus(RefusalCounts other) {
    return new RefusalCounts(
        sum(full, other.full),
        sum(overloaded, other.overloaded),
        sum(noMajority, other.noMajority),
        sum(closed, other.closed),
        sum(inDoubt, other.inDoubt));
  }

  /** Without a part of these. */
  public RefusalCounts minus(RefusalCounts part) {
    return new RefusalCounts(
        Math.max(0, full - part.full),
        Math.max(0, overloaded - part.overloaded),
        Math.max(0, noMajority - part.noMajority),
        Math.max(0, closed - part.closed),
        Math.max(0, inDoubt - part.inDoubt));
  }

  /** Those that reached no owner, or got no answer. */
  public long unserved() {
    return sum(noMajority, inDoubt);
  }

  /** Those refused for space or load. */
  public long turnedAway() {
    return sum(full, overloaded);
  }

  public long total() {
    return sum(sum(turnedAway(), closed), unserved());
  }

  private static long sum(long a, long b) {
    return a + Math.min(b, Long.MAX_VALUE - a);
  }
}
