package org.evbuf.protocol;

import java.util.Optional;

/**
 * How a run is cut into blocks, each of which can be closed and accounted for. An event's block
 * follows from its number, so groups and archivers know it long before the close. Block numbers are
 * unsigned.
 *
 * @param size how many event numbers each has, or 0 in a run without blocks
 * @param closed the blocks below this one are closed
 */
public record Blocks(long size, long closed) {
  public static final Blocks NONE = new Blocks(0, 0);

  public Blocks {
    // With a size of 1, the number of closed blocks might not fit.
    if (size < 0 || size == 1) {
      throw new IllegalArgumentException("a block has 2 or more event numbers, not " + size);
    }
  }

  public boolean exist() {
    return size != 0;
  }

  /** Whether some event number lies in such a block. */
  public boolean has(long block) {
    return exist() && Long.compareUnsigned(block, of(-1)) <= 0;
  }

  public long of(long event) {
    return Long.divideUnsigned(event, size);
  }

  public long firstEvent(long block) {
    return block * size;
  }

  public long lastEvent(long block) {
    return block == of(-1) ? -1 : firstEvent(block) + size - 1;
  }

  public boolean isClosed(long block) {
    return Long.compareUnsigned(block, closed) < 0;
  }

  /** Whether the event's block is closed. */
  public boolean shutOut(long event) {
    return closed != 0 && exist() && isClosed(of(event));
  }

  /** With this block and all earlier ones closed. None opens again. */
  public Blocks closedThrough(long block) {
    return isClosed(block) ? this : new Blocks(size, block + 1);
  }

  /** Why the run has no such block, if it hasn't. */
  public Optional<String> problemWith(long run, long block) {
    if (!exist()) {
      return Optional.of("run " + run + " was opened without a block size");
    }
    return has(block)
        ? Optional.empty()
        : Optional.of("run " + run + " has no block " + Long.toUnsignedString(block));
  }
}
