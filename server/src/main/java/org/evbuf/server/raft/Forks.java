package org.evbuf.server.raft;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.random.RandomGenerator;
import org.evbuf.server.raft.RaftState.Position;
import org.evbuf.server.support.Invariant;

/**
 * The places where a group's log may have parted from that of an absent voter. Any change of term
 * is one, since a machine's snapshot forgets entries and can't tell. A replica that knowingly gives
 * up on a {@link Witness} skips to a later <em>era</em> of terms, and no number of ordinary
 * elections displaces such a place. They are remembered after their entries have been trimmed.
 */
public final class Forks {
  private static final int ERA_SHIFT = 8;
  private static final int MOST_ERAS_SKIPPED = 64;
  private static final int KEPT_ERAS = 32;
  private static final int KEPT_TERMS = 8;

  /** The entry after {@code last} began this {@code term}. */
  public record Fork(Position last, long term) {
    /** Whether a log with this fork lacks an entry that is committed elsewhere. */
    public boolean leftOut(Position committed) {
      return committed.term() < term
          && (committed.index() > last.index() || committed.term() > last.term());
    }

    public boolean beginsEra() {
      return !sameEra(last.term(), term);
    }
  }

  private final List<Fork> known = new ArrayList<>();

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

  public List<Fork> list() {
    return List.copyOf(known);
  }

  /** Remembers a fork of the committed log. */
  public void add(Fork fork) {
    if (!known.contains(fork)) {
      known.add(fork);
      known.sort(Comparator.comparingLong(Fork::term));
      List<Fork> alike =
          known.stream().filter(each -> each.beginsEra() == fork.beginsEra()).toList();
      if (alike.size() > (fork.beginsEra() ? KEPT_ERAS : KEPT_TERMS)) {
        known.remove(alike.get(0));
      }
    }
  }
}
