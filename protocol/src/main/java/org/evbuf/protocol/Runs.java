package org.evbuf.protocol;

/** The runs whose events a claim takes, both ends included. */
public record Runs(long first, long last) {
  public Runs {
    if (first < 0 || first > last || last > Limits.MAX_RUN) {
      throw new IllegalArgumentException(
          "runs go upward from 0 to " + Limits.MAX_RUN + ", not from " + first + " to " + last);
    }
  }

  /**
   * Reads one run, or a range such as {@code 100-199}.
   *
   * @throws IllegalArgumentException if it is neither
   */
  public static Runs parse(String text) {
    String[] ends = text.split("-", 2);
    try {
      return new Runs(Spelling.unsigned(ends[0]), Spelling.unsigned(ends[ends.length - 1]));
    } catch (NumberFormatException e) {
      throw new IllegalArgumentException("runs are a number, or a range such as 100-199", e);
    }
  }

  public boolean includes(long run) {
    return first <= run && run <= last;
  }
}
