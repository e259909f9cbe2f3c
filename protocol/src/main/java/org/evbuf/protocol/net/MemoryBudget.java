package org.evbuf.protocol.net;

import java.util.concurrent.atomic.AtomicLongArray;

/**
 * The memory of all that is passing through one node. Half of it is reserved for the uses in equal
 * parts, so that each goes on whatever the others hold, and commits with them. Of the other half, a
 * use may take as much as it leaves free. These are the dynamic thresholds of a switch's shared
 * buffer (journal/decisions/memory-budget.md).
 *
 * <p>Any thread may call it.
 */
public final class MemoryBudget {
  /** What holds memory. Each asks for its {@link #limitOf limit}, and waits or refuses there. */
  public enum Use {
    /** Frames that have begun to arrive from clients. */
    CLIENTS_FRAMES,
    PEERS_FRAMES,
    /** What clients have yet to read. */
    REPLIES,
    /** What peers have yet to read. */
    PACKETS,
    /** Puts that wait to enter the log. */
    PUTS,
    /** Payloads that are being gathered from the disk. */
    READS
  }

  private final AtomicLongArray heldBytes = new AtomicLongArray(Use.values().length);
  private final long sharedBytes;
  private final long reservedBytes;

  public MemoryBudget(long bytes) {
    sharedBytes = bytes / 2;
    reservedBytes = sharedBytes / heldBytes.length();
  }

  /** For a client, whose own calls bound what its links hold. */
  public static MemoryBudget unlimited() {
    return new MemoryBudget(Long.MAX_VALUE);
  }

  /** Counts more or, if negative, fewer bytes, whether or not they fit. */
  public void add(Use use, long bytes) {
    if (heldBytes.addAndGet(use.ordinal(), bytes) < 0) {
      throw new IllegalStateException("broken invariant: " + use + " gave back more than it held");
    }
  }

  public long heldBy(Use use) {
    return heldBytes.get(use.ordinal());
  }

  /**
   * The most that a use should hold beside the others: from a twelfth of the budget to a third.
   * What another holds beyond a third is no obstacle, since it will be {@link #isOverdrawn taken
   * back}.
   */
  public long limitOf(Use use) {
    return reservedBytes + leftByOthers(use, sharedBytes / 2) / 2;
  }

  /** Whether a use that could not wait has more than there is. */
  boolean isOverdrawn(Use use) {
    long beyondBytes = heldBy(use) - reservedBytes;
    return beyondBytes > 0 && beyondBytes > leftByOthers(use, Long.MAX_VALUE);
  }

  private long leftByOthers(Use use, long mostOfEach) {
    long leftBytes = sharedBytes;
    for (int other = 0; other < heldBytes.length(); other++) {
      if (other != use.ordinal()) {
        leftBytes -= Math.max(0, Math.min(heldBytes.get(other) - reservedBytes, mostOfEach));
      }
    }
    return Math.max(0, leftBytes);
  }
}
