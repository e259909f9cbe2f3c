package org.evbuf.server.replica;

import java.util.HashMap;
import java.util.Map;
import java.util.function.LongToDoubleFunction;
import org.evbuf.server.events.Footprint;
import org.evbuf.server.events.RunConfig;
import org.evbuf.server.raft.RaftLog;
import org.evbuf.server.store.Room;

/**
 * Limits what an owner adds to a run's share before the nodes' gauges count it, as {@link
 * IndexCredit} does for the index. Each {@code whole} is the room of the group's smallest node.
 */
public final class ShareCredit {
  private static final class Period {
    /** By run, how much of its share was taken. */
    final Map<Long, Double> permilles = new HashMap<>();

    /** By run, if any of its events began. */
    final Map<Long, EventKeys> begun = new HashMap<>();

    boolean began(long run, long event) {
      EventKeys events = begun.get(run);
      return events != null && events.contains(run, event);
    }
  }

  private final LongToDoubleFunction likelyPermille;
  private Period present = new Period();
  private Period earlier = new Period();
  private long earlierIndex;

  /** {@code likelyPermille} is what a run's gauge may show once it has caught up. */
  ShareCredit(LongToDoubleFunction likelyPermille) {
    this.likelyPermille = likelyPermille;
  }

  /**
   * Counts the fragment, unless it would begin an event beyond the credit. One event at a time is
   * always allowed.
   */
  public boolean admit(RunConfig config, long event, boolean begun, int length, Room whole) {
    if (!config.settings().hasShare()) {
      return true;
    }
    long run = config.run();
    long indexBytes = 0;
    if (!begun && !present.began(run, event) && !earlier.began(run, event)) {
      boolean first = !present.begun.containsKey(run) && !earlier.begun.containsKey(run);
      if (!first && isSpent(run)) {
        return false;
      }
      present.begun.computeIfAbsent(run, key -> new EventKeys()).add(run, event);
      indexBytes = Footprint.ofEvent(config.settings().subdetectors());
    }
    count(config, new Room(length + indexBytes, indexBytes), whole);
    return true;
  }

  void count(RunConfig config, Room taken, Room whole) {
    double permille = 1000 * taken.partOf(whole) * 100 / config.settings().maxFillPercent();
    present.permilles.merge(config.run(), permille, Double::sum);
  }

  boolean isSpent(long run) {
    return likelyPermille.applyAsDouble(run) >= 1000;
  }

  /** How much of the run's share this owner has taken that the gauges may not show yet. */
  double unseenPermille(long run) {
    return present.permilles.getOrDefault(run, 0.0) + earlier.permilles.getOrDefault(run, 0.0);
  }

  /** As {@link IndexCredit#age}. */
  void age(RaftLog<?> log) {
    if (log.commit() >= earlierIndex
        && !(present.permilles.isEmpty() && earlier.permilles.isEmpty())) {
      earlierIndex = log.lastIndex();
      earlier = present;
      present = new Period();
    }
  }
}
