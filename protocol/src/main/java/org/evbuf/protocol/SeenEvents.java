package org.evbuf.protocol;

import java.math.BigDecimal;
import java.math.MathContext;
import org.evbuf.protocol.wire.FormerComponents;

/**
 * How far apart some events' numbers were, and how large the events. The spacing is a geometric
 * mean, so that a pause of the trigger counts for little. It is stored.
 *
 * @param logSum the logarithm of the spacing, in 1,024ths of a doubling, summed over the events
 * @param bytes an estimate of all their fragments together, or 0 if that is unknown
 */
public record SeenEvents(long events, long logSum, long bytes) {
  public static final SeenEvents NONE = new SeenEvents(0, 0, 0);

  private static final double STEPS_PER_E = 1024 / StrictMath.log(2);
  private static final MathContext TWO_DIGITS = new MathContext(2);

  @FormerComponents(before = 9)
  SeenEvents(long events, long logSum) {
    this(events, logSum, 0);
  }

  public static SeenEvents of(long events, double spacing) {
    double bounded = Math.max(1, Math.min(spacing, (double) Limits.MAX_EVENT_SPACING));
    return new SeenEvents(events, events * Math.round(STEPS_PER_E * StrictMath.log(bounded)));
  }

  public SeenEvents withEventBytes(long eventBytes) {
    return new SeenEvents(events, logSum, events * eventBytes);
  }

  /** The mean size, or 0 if it is unknown. */
  public long eventBytes() {
    return events <= 0 ? 0 : Math.max(0, bytes / events);
  }

  /** With other events. */
  public SeenEvents plus(SeenEvents other) {
    return new SeenEvents(events + other.events, logSum + other.logSum, bytes + other.bytes);
  }

  /** These events, and then as many like the later ones as make up the later count. */
  public SeenEvents followedBy(SeenEvents later) {
    return later.events <= Math.max(0, events)
        ? this
        : new SeenEvents(
            later.events,
            logSum + (later.events - events) * (later.logSum / later.events),
            bytes + (later.events - events) * later.eventBytes());
  }

  /**
   * As a run's setting, to two digits. Without events it is {@link RunSettings#UNKNOWN_SPACING}.
   */
  public long roundedSpacing() {
    if (events <= 0) {
      return RunSettings.UNKNOWN_SPACING;
    }
    long mean = Math.round(StrictMath.exp((double) logSum / events / STEPS_PER_E));
    long rounded =
        BigDecimal.valueOf(Math.min(mean, Limits.MAX_EVENT_SPACING)).round(TWO_DIGITS).longValue();
    return Math.max(1, rounded);
  }
}
