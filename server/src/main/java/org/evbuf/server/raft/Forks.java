package org.evbuf.server.raft;

import java.util.random.RandomGenerator;
import org.evbuf.server.raft.RaftState.Position;
import org.evbuf.server.support.Invariant;

/**
 * A replica that knowingly gives up on a {@link Witness} skips to a later <em>era</em> of terms. A
 * log that changes era has thus gone on without whatever only that witness had.
 */
public final class Forks {
  private static final int ERA_SHIFT = 8;
  private static final int MOST_ERAS_SKIPPED = 64;

  /** The entry after {@code last} began this {@code term}. */
  public record Fork(Position last, long term) {
    /** Whether a log with this fork lacks an entry that is committed elsewhere. */
    public boolean leftOut(Position committed) {
      return committed.term() < term
          && (committed.index() > last.index() || committed.term() > last.term());
    }

    /** If not, elections alone have led into the era. */
    boolean skips() {
      return eraOf(term) > eraOf(last.term()) + 1;
    }

    public boolean beginsEra() {
      return !sameEra(last.term(), term);
    }
  }

  private Forks() {}

  /** It rises through the generations too. */
  public static long eraOf(long term) {
    return term >>> ERA_SHIFT;
  }

  static boolean sameEra(long term, long otherTerm) {
    return eraOf(term) == eraOf(otherTerm);
  }

  /** Drawn at random, since the forgotten part of a rolled-back disk may have skipped too. */
  static long termOfLaterEra(long term, RandomGenerator random) {
    long later = ((term >>> ERA_SHIFT) + 2 + random.nextInt(MOST_ERAS_SKIPPED)) << ERA_SHIFT;
    Invariant.check(
        Generation.ofTerm(later) == Generation.ofTerm(term),
        "rollback 6: a later era would pass for a salvage");
    return later;
  }
}
