package org.evbuf.server.replica;

import java.util.HashSet;
import java.util.Set;
import org.evbuf.server.support.ByteLimits;
import org.evbuf.server.support.Ticks;

/**
 * Decides when an owner's new entries go to its disk and its followers. A round's cost is mostly
 * wake-ups and system calls on three nodes, however little it carries. So a quiet node sends each
 * entry at once, and a busy one waits briefly for its other readouts, which send at the same
 * instants.
 */
public final class GroupCommit {
  /**
   * More entries than this in a tick, and the node is busy. One client that waits for each reply
   * stays below.
   */
  private static final int BUSY_ENTRIES_PER_TICK = 100;

  /** At full size, a node's ranges come up to a second apart. */
  private static final int BUSY_TICKS = 80;

  private static final int MIN_ROUND_MS = 1;

  /** How long puts wait for the next of the other readouts. */
  private static final int NEXT_READOUT_MS = 2;

  /** How long they wait in all. A range from 400 readouts takes several times as long to arrive. */
  private static final int ALL_READOUTS_MS = 10;

  /** How long after a round of puts other entries wait to go with the next. */
  private static final int LINGER_MS = 5;

  /**
   * Entries that nobody waits for go at multiples of this. Those are ticks, so it takes no wake-up,
   * and a follower syncs once for all its owners.
   */
  private static final int GATHER_MS = 2 * Ticks.TICK_MS;

  /** Which groups' held entries go in this turn. */
  public enum Round {
    NONE,
    /** Those of the groups in which a caller waits. */
    AWAITED,
    ALL
  }

  private final ByteLimits limits;
  private final Set<Object> readoutsOfTick = new HashSet<>();
  private final Set<Object> readoutsOfRound = new HashSet<>();
  private int usualReadouts;

  private int entriesOfTick;
  private int busyTicks;
  private long heldBytes;

  /** The least patience of the held entries. */
  private int spacingMs;

  private boolean urgent;
  private long gatheredDueMs = Long.MAX_VALUE;
  private long firstPutMs;
  private long lastPutMs;
  private long lastRoundMs;
  private long lastPutRoundMs;

  public GroupCommit(ByteLimits limits) {
    this.limits = limits;
  }

  public void tick() {
    busyTicks = entriesOfTick > BUSY_ENTRIES_PER_TICK ? BUSY_TICKS : Math.max(0, busyTicks - 1);
    entriesOfTick = 0;
    usualReadouts = readoutsOfTick.isEmpty() ? usualReadouts : readoutsOfTick.size();
    readoutsOfTick.clear();
  }

  /**
   * An entry has been appended that somebody waits for. They don't mind if rounds are {@code
   * patienceMs} apart, which counts up to a tick.
   */
  void onProposed(int bytes, int patienceMs) {
    spacingMs = Math.min(heldBytes == 0 ? Ticks.TICK_MS : spacingMs, Math.max(0, patienceMs));
    entriesOfTick++;
    heldBytes += bytes;
  }

  /** An entry has been appended that nobody waits for. */
  void onGathered(long nowMs) {
    gatheredDueMs = Math.min(gatheredDueMs, nowMs + GATHER_MS - Math.floorMod(nowMs, GATHER_MS));
  }

  /** {@code readout} only tells one sender from another. */
  public void onPut(Object readout, long nowMs) {
    firstPutMs = readoutsOfRound.isEmpty() ? nowMs : firstPutMs;
    lastPutMs = readoutsOfRound.add(readout) ? nowMs : lastPutMs;
    readoutsOfTick.add(readout);
  }

  /** Something has been appended that another node waits for. It has been paced there already. */
  void onUrgent() {
    urgent = true;
  }

  /** Whether the log should be written now. Ask only while the disk is free. */
  public boolean takeWrite() {
    boolean write = urgent || (heldBytes == 0 && gatheredDueMs == Long.MAX_VALUE);
    urgent = false;
    return write;
  }

  /** Begins a round, if one is due. */
  public Round takeRound(long nowMs) {
    if (nowMs < dueMs()) {
      return Round.NONE;
    }
    if (heldBytes > 0) {
      lastRoundMs = nowMs;
      lastPutRoundMs = readoutsOfRound.isEmpty() ? lastPutRoundMs : nowMs;
      readoutsOfRound.clear();
      heldBytes = 0;
    }
    urgent = true;
    if (nowMs < gatheredDueMs) {
      return Round.AWAITED;
    }
    gatheredDueMs = Long.MAX_VALUE;
    return Round.ALL;
  }

  /** When the entries that it holds must go, or {@code Long.MAX_VALUE} if it holds none. */
  public long dueMs() {
    return Math.min(gatheredDueMs, Math.max(awaitedDueMs(), lastRoundMs + spacingMs));
  }

  private long awaitedDueMs() {
    if (heldBytes == 0) {
      return Long.MAX_VALUE;
    } else if (busyTicks == 0 || heldBytes >= limits.round()) {
      return lastRoundMs;
    } else if (readoutsOfRound.isEmpty()) {
      return Math.max(lastRoundMs + MIN_ROUND_MS, lastPutRoundMs + LINGER_MS);
    }
    return readoutsOfRound.size() >= usualReadouts
        ? lastRoundMs + MIN_ROUND_MS
        : Math.min(lastPutMs + NEXT_READOUT_MS, firstPutMs + ALL_READOUTS_MS);
  }
}
