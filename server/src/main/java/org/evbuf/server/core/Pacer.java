package org.evbuf.server.core;

import java.util.HashSet;
import java.util.Set;

/**
 * Decides when an owner's new entries go to its disk and its followers. A round's cost is mostly
 * wake-ups and system calls on three nodes, however little it carries. So a quiet node sends each
 * entry at once, and a busy one makes a round of each beat on which its readouts send.
 */
final class Pacer {
  /**
   * More entries than this in a tick, and the node is busy. One client that waits for each reply
   * stays below.
   */
  private static final int BUSY_ENTRIES_PER_TICK = 100;

  private static final int BUSY_TICKS = 20;
  private static final int ROUND_BYTES = 512 << 10;
  private static final int MIN_ROUND_MS = 1;

  /** How long puts wait for those of the other readouts. */
  private static final int CROWD_MS = 2;

  /** How long after a round of puts other entries wait to go with the next. */
  private static final int BEAT_MS = 5;

  private final Set<Session> readoutsOfTick = new HashSet<>();
  private final Set<Session> readoutsOfRound = new HashSet<>();
  private int crowd;
  private int entriesOfTick;
  private int busyTicks;
  private long heldBytes;
  private boolean urgent;
  private long firstPutMs;
  private long lastRoundMs;
  private long lastPutRoundMs;

  void tick() {
    busyTicks = entriesOfTick > BUSY_ENTRIES_PER_TICK ? BUSY_TICKS : Math.max(0, busyTicks - 1);
    entriesOfTick = 0;
    crowd = readoutsOfTick.isEmpty() ? crowd : readoutsOfTick.size();
    readoutsOfTick.clear();
  }

  void onProposed(int bytes) {
    entriesOfTick++;
    heldBytes += bytes;
  }

  void onPut(Session readout, long nowMs) {
    firstPutMs = readoutsOfRound.isEmpty() ? nowMs : firstPutMs;
    readoutsOfRound.add(readout);
    readoutsOfTick.add(readout);
  }

  /** Something has been appended that another node waits for. It has been paced there already. */
  void onUrgent() {
    urgent = true;
  }

  /** Whether the log should be written now. Ask only while the disk is free. */
  boolean takeWrite() {
    boolean write = urgent || heldBytes == 0;
    urgent = false;
    return write;
  }

  /** Whether entries may be sent in this turn. If so, a round begins. */
  boolean takeRound(long nowMs) {
    if (heldBytes > 0) {
      if (nowMs < dueMs()) {
        return false;
      }
      lastRoundMs = nowMs;
      lastPutRoundMs = readoutsOfRound.isEmpty() ? lastPutRoundMs : nowMs;
      readoutsOfRound.clear();
      heldBytes = 0;
      urgent = true;
    }
    return true;
  }

  /** When the entries that it holds must go, or {@code Long.MAX_VALUE} if it holds none. */
  long dueMs() {
    if (heldBytes == 0) {
      return Long.MAX_VALUE;
    } else if (busyTicks == 0 || heldBytes >= ROUND_BYTES) {
      return lastRoundMs;
    } else if (readoutsOfRound.isEmpty()) {
      return Math.max(lastRoundMs + MIN_ROUND_MS, lastPutRoundMs + BEAT_MS);
    }
    return readoutsOfRound.size() >= crowd ? lastRoundMs + MIN_ROUND_MS : firstPutMs + CROWD_MS;
  }
}
