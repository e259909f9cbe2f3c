package org.evbuf.monitor;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The events that wait in one stage, of the runs that share its workers and fare alike.
 *
 * @param waiting without those that wait out a claim-after time
 * @param inPerSecond null if it is not known, like the next. Below level 15 nodes count only the
 *     whole farm's events
 * @param secondsUntilEmpty at the present rates, or -1 unless it is draining
 */
public record Stage(
    String name,
    List<Long> runs,
    State state,
    long waiting,
    long claimed,
    long oldestMs,
    @Nullable Double inPerSecond,
    @Nullable Double outPerSecond,
    long secondsUntilEmpty) {
  static final String ARCHIVE = "archive";

  /** The worst first. */
  public enum State {
    /** Its workers keep failing on the same events. */
    FAILING,
    UNCLAIMED,
    /** Its workers claim events, and finish none. */
    UNFINISHED,
    SLOW,
    /** It has a backlog, and it is not known which way that goes. */
    BEHIND,
    DRAINING,
    HELD,
    OK
  }

  boolean isArchive() {
    return name.equals(ARCHIVE);
  }

  /** Whether its filters should take events, and none gets through. */
  boolean isStalled() {
    return state.compareTo(State.SLOW) < 0;
  }
}
