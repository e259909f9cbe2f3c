package org.evbuf.server.rulings;

/**
 * What a new range would meet in a group. No safety rests on it. See journal/busy-owners.md.
 *
 * @param putMs how long a put would take
 */
public record Prospect(Condition condition, int putMs) {
  static final Prospect SILENT = new Prospect(Condition.STOPPED, 0);

  /** About what one range takes a small machine, so a smaller difference is chance. */
  private static final int MARGIN_MS = 180;

  /**
   * For a range whose puts already wait. To move it costs them a commit, which a mere risk, such as
   * a dead member, is not worth.
   */
  Prospect inAHurry() {
    return condition == Condition.DEGRADED ? new Prospect(Condition.FIT, putMs) : this;
  }

  /**
   * How long a home with this prospect and its stand-in wait for a judge, before they settle for
   * the home. The worse that would be for the range, the longer.
   */
  int patienceMs() {
    return condition.betterThan(Condition.SLOW) ? Contacts.SILENT_MS : Contacts.LONG_SILENT_MS;
  }

  /** Beside a group that can take ranges, it must be better in one way and worse in none. */
  boolean betterThan(Prospect other) {
    if (!other.condition.betterThan(Condition.NEARLY_FULL)) {
      return condition.betterThan(other.condition);
    }
    return condition == other.condition
        ? putMs + MARGIN_MS < other.putMs
        : condition.betterThan(other.condition) && putMs <= other.putMs + MARGIN_MS;
  }
}
