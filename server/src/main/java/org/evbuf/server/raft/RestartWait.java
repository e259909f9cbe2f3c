package org.evbuf.server.raft;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongPredicate;
import org.evbuf.protocol.Membership;
import org.evbuf.protocol.NodeReport.Trust;
import org.evbuf.server.raft.RaftMessage.Summary;
import org.evbuf.server.raft.RaftState.Position;

/**
 * What a restarted replica does because its disk may have been rolled back. It takes no part in its
 * group until it has the {@link Summary} of a member of every majority that it may have been in.
 * Those bound what it can have forgotten: it then votes in none of their terms, and for no log that
 * is behind the best of theirs.
 */
final class RestartWait {
  private final long self;
  private final LongPredicate gone;
  private final Map<Long, Summary> summaries = new HashMap<>();
  private boolean waiting;
  private long highestTerm;
  private Position floor = Position.NONE;

  /**
   * Where the latest owner's log ended when it first answered. Later entries follow the restart.
   */
  private Position ownersEnd = Position.NONE;

  /** {@code gone} tells the nodes that will never answer. */
  RestartWait(long self, boolean restarted, LongPredicate gone) {
    this.self = self;
    this.gone = gone;
    waiting = restarted;
  }

  boolean waiting() {
    return waiting;
  }

  /** This replica may have voted in any term up to here. */
  long highestTerm() {
    return highestTerm;
  }

  /** Whether this replica may have acknowledged an entry that a log which ends here lacks. */
  boolean isAbove(Position last) {
    return floor.compareTo(last) > 0;
  }

  Position atLeastFloor(Position last) {
    return isAbove(last) ? floor : last;
  }

  boolean isVoterIn(Membership members) {
    return members.voters().contains(self);
  }

  /** Takes a summary that was made after this replica's restart. */
  void hear(long from, Summary summary) {
    if (waiting) {
      summaries.put(from, summary);
      highestTerm = Math.max(highestTerm, summary.term());
      if (summary.owner() && summary.term() > ownersEnd.term()) {
        ownersEnd = new Position(summary.ownersLastIndex(), summary.term());
      }
    }
  }

  /** The other voters, by the best log known: this replica's own may name too few. */
  Set<Long> witnesses(Summary own) {
    Summary best = best(own);
    Set<Long> voters = new TreeSet<>(best.members().voters());
    voters.addAll(best.committedMembers().voters());
    voters.remove(self);
    return voters;
  }

  /** Ends the wait, and returns true, if enough witnesses have answered. */
  boolean endIfAnswered(Summary own) {
    Summary best = best(own);
    if (best.last().index() == 0 || !covers(best.members()) || !covers(best.committedMembers())) {
      return false;
    }
    end(best.last());
    return true;
  }

  /** Ends the wait if it lasts, and lets the replica vote by its own log alone. */
  void drop() {
    end(Position.NONE);
  }

  private void end(Position newFloor) {
    waiting = false;
    floor = newFloor;
    summaries.clear();
  }

  private Summary best(Summary own) {
    return summaries.values().stream()
        .filter(summary -> summary.last().compareTo(own.last()) > 0)
        .max(Comparator.comparing(Summary::last))
        .orElse(own);
  }

  private boolean covers(Membership members) {
    return ownerVouches(members)
        || members.voters().stream()
            .allMatch(voter -> voter == self || summaries.containsKey(voter) || gone.test(voter));
  }

  /**
   * An owner's word alone is not enough, since this replica may have helped to depose it. It takes
   * a majority that is in the owner's term, and has no restart of its own to account for. A silent
   * candidate may still hold a forgotten vote of this replica's, so that majority must also have an
   * entry made since the restart: the candidate lacks it, and can get none of their votes.
   */
  private boolean ownerVouches(Membership members) {
    long current =
        members.voters().stream()
            .map(summaries::get)
            .filter(summary -> summary != null && summary.trust() == Trust.FULL)
            .filter(summary -> summary.term() == highestTerm)
            .filter(summary -> summary.last().compareTo(ownersEnd) > 0)
            .count();
    return current >= members.majority() && ownersEnd.term() == highestTerm && highestTerm > 0;
  }
}
