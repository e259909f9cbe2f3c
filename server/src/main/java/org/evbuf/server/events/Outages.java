package org.evbuf.server.events;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.evbuf.protocol.wire.Codec;

/**
 * The time that a group's {@link LogClock log time} has left out, at its changes of owner. Events
 * have waited through it, so it counts for their turns. No lease or timeout knows of it. Stored:
 * don't change its components.
 *
 * @param dateOffsetMs the last owner's date less its log time, or 0 if no owner has logged that
 * @param gaps the oldest first
 */
public record Outages(long dateOffsetMs, List<Gap> gaps) {
  static final Codec<Outages> CODEC = Codec.of(Outages.class);
  static final Outages NONE = new Outages(0, List.of());
  static final int MOST_GAPS = 16;

  /** It lies just after the log time {@code atMs}. */
  public record Gap(long atMs, long lengthMs) {}

  /** When a wait that began at this log time would have begun, had nothing been left out since. */
  long backdated(long logMs) {
    long lengthMs = 0;
    for (int i = gaps.size() - 1; i >= 0 && gaps.get(i).atMs >= logMs; i--) {
      lengthMs += gaps.get(i).lengthMs;
    }
    return logMs - lengthMs;
  }

  /**
   * With one more gap, which ends at this date. Of too many, the shortest goes, unless some are
   * from before any event that waits.
   */
  Outages plus(Gap gap, long dateMs, long oldestWaitingMs) {
    List<Gap> kept = new ArrayList<>(gaps);
    if (kept.size() == MOST_GAPS) {
      kept.stream()
          .min(Comparator.comparingLong(old -> old.atMs < oldestWaitingMs ? 0 : old.lengthMs))
          .ifPresent(kept::remove);
    }
    kept.add(gap);
    return new Outages(dateMs - gap.atMs, List.copyOf(kept));
  }
}
