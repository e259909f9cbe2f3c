package org.evbuf.protocol;

import java.math.BigDecimal;
import java.math.MathContext;

/**
 * How far apart some events' numbers were. It is a geometric mean, so that a pause of the trigger
 * counts for little. It is stored.
 *
 * @param logSum the logarithm of the spacing, in 1,024ths of a doubling, summed over the events
 */
public record SeenSpacing(long events, long logSum) {
  public static final SeenSpacing NONE = new SeenSpacing(0, 0);

  private static final double STEPS_PER_E = 1024 / StrictMath.log(2);
  private static final MathContext TWO_DIGITS = new MathContext(2);

  public static SeenSpacing of(long events, double spacing) {
    double bounded = Math.max(1, Math.min(spacing, (double) Limits.MAX_EVENT_SPACING));
    return new SeenSpacing(events, events * Math.round(STEPS_PER_E * StrictMath.log(bounded)));
  }

  /** With other events. */
  public SeenSpacing plus(SeenSpacing other) {
    return new SeenSpacing(events + other.events, logSum + other.logSum);
  }

  /** These events, and then as many at the later spacing as make up the later count. */
  public SeenSpacing followedBy(SeenSpacing later) {
    return later.events <= Math.max(0, events)
        ? this
        : new SeenSpacing(
            later.events, logSum + (later.events - events) * (later.logSum / later.events));
  }

  /**
   * As a run's setting, to two digits. Without events it is {@link RunSettings#UNKNOWN_SPACING}.
   */
  public long rounded() {
    if (events <= 0) {
      return RunSettings.UNKNOWN_SPACING;
    }
    long mean = Math.round(StrictMath.exp((double) logSum / events / STEPS_PER_E));
    long rounded =
        BigDecimal.valueOf(Math.min(mean, Limits.MAX_EVENT_SPACING)).round(TWO_DIGITS).longValue();
    return Math.max(1, rounded);
  }
}
