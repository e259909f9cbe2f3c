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
  /** What one run has lately taken. */
  private static final class Taken {
    final Unseen permille = new Unseen();
    EventKeys begun = new EventKeys();
    EventKeys begunEarlier = new EventKeys();

    /** Says whether nothing is left of it. */
    boolean age(RaftLog<?> log) {
      if (permille.age(log)) {
        begunEarlier = begun;
        begun = new EventKeys();
      }
      return permille.total() == 0;
    }
  }

  private final LongToDoubleFunction likelyPermille;
  private final Map<Long, Taken> byRun = new HashMap<>();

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
    Taken taken = takenBy(run);
    if (!begun && !taken.begun.contains(run, event) && !taken.begunEarlier.contains(run, event)) {
      boolean first = taken.begun.isEmpty() && taken.begunEarlier.isEmpty();
      if (!first && isSpent(run)) {
        return false;
      }
      taken.begun.add(run, event);
      indexBytes = Footprint.ofEvent(config.settings().subdetectors());
    }
    count(config, new Room(length + indexBytes, indexBytes), whole);
    return true;
  }

  void count(RunConfig config, Room taken, Room whole) {
    double permille = 1000 * taken.partOf(whole) * 100 / config.settings().maxFillPercent();
    takenBy(config.run()).permille.add(permille);
  }

  private Taken takenBy(long run) {
    return byRun.computeIfAbsent(run, first -> new Taken());
  }

  boolean isSpent(long run) {
    return likelyPermille.applyAsDouble(run) >= 1000;
  }

  /** How much of the run's share this owner has taken that the gauges may not show yet. */
  double unseenPermille(long run) {
    Taken taken = byRun.get(run);
    return taken == null ? 0 : taken.permille.total();
  }

  /** See {@link Unseen#age}. */
  void age(RaftLog<?> log) {
    byRun.values().removeIf(taken -> taken.age(log));
  }
}
