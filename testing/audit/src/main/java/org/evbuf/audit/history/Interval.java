package org.evbuf.audit.history;

/** From just before a call was made to just after its answer came, on the audit's one clock. */
public record Interval(long startUs, long endUs) {
  /** Whether this had ended when the other began. */
  public boolean precedes(Interval other) {
    return endUs < other.startUs;
  }

  /** Whether this began early enough for the other's answer to depend on it. */
  public boolean mayAffect(Interval other) {
    return startUs <= other.endUs;
  }

  public boolean overlaps(Interval other) {
    return mayAffect(other) && other.mayAffect(this);
  }

  public long lengthUs() {
    return endUs - startUs;
  }

  /** Whether a timer that this call started can have run for so long when the other ended. */
  public boolean mayBeOlder(long ms, Interval other) {
    // Nodes count whole milliseconds, at both ends.
    return startUs + (ms - 2) * 1000 <= other.endUs;
  }

  @Override
  public String toString() {
    return "%.3f-%.3f s".formatted(startUs / 1e6, endUs / 1e6);
  }
}
