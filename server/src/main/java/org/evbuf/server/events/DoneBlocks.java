package org.evbuf.server.events;

import java.util.ArrayList;
import java.util.List;

/**
 * Some of a run's blocks that are closed and have no events left, in one group or in several. It
 * may leave any out. Block numbers are unsigned.
 *
 * @param done in order
 * @param resumeBlock where to look for further ones, or 0
 */
public record DoneBlocks(long run, List<Stretch> done, long resumeBlock) {
  static final int MOST_STRETCHES = 256;

  /** Every block is below this one. */
  static final long ALL_BLOCKS = -1;

  /** The blocks from the first to the one before {@code below}. */
  public record Stretch(long first, long below) {
    boolean isEmpty() {
      return Long.compareUnsigned(first, below) >= 0;
    }
  }

  /** All the blocks below this one. */
  public static DoneBlocks below(long run, long block) {
    return new DoneBlocks(run, block == 0 ? List.of() : List.of(new Stretch(0, block)), 0);
  }

  public DoneBlocks resumingAt(long block) {
    return new DoneBlocks(run, done, block);
  }

  /** What is done in both. */
  public DoneBlocks least(DoneBlocks other) {
    List<Stretch> both = new ArrayList<>();
    long resume = earlierResume(resumeBlock, other.resumeBlock);
    for (int i = 0, j = 0; i < done.size() && j < other.done.size(); ) {
      Stretch own = done.get(i);
      Stretch others = other.done.get(j);
      Stretch common = new Stretch(higher(own.first, others.first), lower(own.below, others.below));
      if (!common.isEmpty()) {
        if (both.size() == MOST_STRETCHES) {
          return new DoneBlocks(run, both, earlierResume(resume, common.first));
        }
        both.add(common);
      }
      i += own.below == common.below ? 1 : 0;
      j += others.below == common.below ? 1 : 0;
    }
    return new DoneBlocks(run, both, resume);
  }

  private static long earlierResume(long block, long other) {
    return block == 0 || other == 0 ? higher(block, other) : lower(block, other);
  }

  static long lower(long block, long other) {
    return Long.compareUnsigned(block, other) <= 0 ? block : other;
  }

  static long higher(long block, long other) {
    return Long.compareUnsigned(block, other) >= 0 ? block : other;
  }
}
