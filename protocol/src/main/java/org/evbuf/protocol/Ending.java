package org.evbuf.protocol;

import java.time.Duration;
import java.util.Comparator;
import java.util.Optional;

/**
 * A close that is under way. It has shut out the events after the last one, and the others may go
 * on filling until the wait is over. One that names a last event outlasts its close.
 *
 * @param block the block that ends, or none if the run does
 * @param lastEvent unsigned, or {@link #ANY_EVENT} to shut out none before the close
 */
public record Ending(Optional<Long> block, long lastEvent, int waitMs) {
  public static final long ANY_EVENT = -1;
  public static final Duration DEFAULT_WAIT = Duration.ofSeconds(30);
  public static final Duration LONGEST_WAIT = Duration.ofHours(1);

  /**
   * How many of a run's blocks may be ending at once, and how many closed ones' endings it keeps.
   */
  public static final int MOST_BLOCKS = 64;

  /** Below this level a close forgets its last event, and no ledger goes by it. */
  public static final int KEPT_FROM_LEVEL = 15;

  /** A close takes in all earlier events, so the lowest come first, and the run's is the last. */
  static final Comparator<Ending> ORDER =
      Comparator.comparing(ending -> ending.block.orElse(-1L), Long::compareUnsigned);

  public Ending {
    checked(Duration.ofMillis(waitMs));
  }

  public static Ending ofRun(long lastEvent, Duration wait) {
    return new Ending(Optional.empty(), lastEvent, checked(wait));
  }

  public static Ending ofBlock(long block, long lastEvent, Duration wait) {
    return new Ending(Optional.of(block), lastEvent, checked(wait));
  }

  private static int checked(Duration wait) {
    if (wait.isNegative() || wait.compareTo(LONGEST_WAIT) > 0) {
      throw new IllegalArgumentException("a close waits from 0 to an hour");
    }
    return (int) wait.toMillis();
  }

  public boolean hasLastEvent() {
    return lastEvent != ANY_EVENT;
  }

  public Ending forBlock(long number) {
    return new Ending(Optional.of(number), lastEvent, waitMs);
  }

  /** As in {@code block 4 ended at event 4017}. */
  public String afterItsClose() {
    return subject() + " ended at event " + Long.toUnsignedString(lastEvent);
  }

  private String subject() {
    return block.map(number -> "block " + Long.toUnsignedString(number)).orElse("the run");
  }

  public boolean shutsOut(long event, Blocks blocks) {
    return Long.compareUnsigned(event, lastEvent) > 0
        && (block.isEmpty() || block.get() == blocks.of(event));
  }

  /** As in {@code block 4 ends at event 4017, with a wait of 30 s}. */
  @Override
  public String toString() {
    return subject()
        + (hasLastEvent() ? " ends at event " + Long.toUnsignedString(lastEvent) : " ends")
        + ", with a wait of "
        + (waitMs % 1000 == 0 ? waitMs / 1000 + " s" : waitMs + " ms");
  }
}
