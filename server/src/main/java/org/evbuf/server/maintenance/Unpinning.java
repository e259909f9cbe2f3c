package org.evbuf.server.maintenance;

import java.util.OptionalInt;
import org.evbuf.server.store.Space;

/**
 * Damaged copies keep their segments from being emptied, so a full node may never get the room to
 * replace them all. It then replaces those of one segment at a time, which this chooses.
 */
final class Unpinning {
  /** After so long without a replacement, no peer is likely to have what is left. */
  private static final long PATIENCE_MS = 3000;

  private final Space space;
  private int slot;
  private boolean chosen;
  private int pinnedBytes;
  private long deadlineMs;
  private long turn;

  Unpinning(Space space) {
    this.space = space;
  }

  void tick(long nowMs) {
    if (chosen && (space.pinnedBytes(slot) != pinnedBytes || !space.fitsUnpinning(slot))) {
      turn += space.pinnedBytes(slot) > pinnedBytes ? 1 : 0;
      pinnedBytes = space.pinnedBytes(slot);
      deadlineMs = pinnedBytes == 0 ? nowMs : nowMs + PATIENCE_MS;
    }
    if (nowMs >= deadlineMs) {
      OptionalInt next = space.nextSlotToUnpin(slot);
      turn++;
      chosen = next.isPresent();
      slot = next.orElse(slot);
      pinnedBytes = space.pinnedBytes(slot);
      deadlineMs = nowMs + PATIENCE_MS;
    }
  }

  /** Rises whenever a slot is chosen, or the chosen one gains damaged copies. */
  long turn() {
    return turn;
  }

  /** The slot whose damaged copies may be replaced now, if any. */
  OptionalInt slot() {
    return chosen && space.fitsUnpinning(slot) ? OptionalInt.of(slot) : OptionalInt.empty();
  }
}
