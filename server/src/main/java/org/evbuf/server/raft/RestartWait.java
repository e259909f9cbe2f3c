package org.evbuf.server.raft;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.evbuf.protocol.Membership;
import org.evbuf.protocol.NodeReport.Trust;
import org.evbuf.server.raft.RaftMessage.Summary;
import org.evbuf.server.raft.RaftState.Position;
import org.evbuf.server.support.Invariant;
import org.evbuf.server.support.Ticks;
import org.jspecify.annotations.Nullable;

/**
 * What a restarted replica does because its disk may have been rolled back. The {@link Witness}es
 * bound what it can have forgotten: it votes in none of their terms, and for no log that is behind
 * the best of theirs. The numbers are those of the invariants in server/rollback.md.
 *
 * <pre>
 * WAITING -> BOUND -> OVER
 * </pre>
 */
final class RestartWait {
  private enum Stage {
    /** It takes no part. */
    WAITING,
    /** It takes part, and goes on listening until its own log has overtaken what it has heard. */
    BOUND,
    OVER
  }

  /** An election takes less, so a witness that answers is not named as the cause of a stall. */
  private static final int ELECTION_TICKS = 5 * Ticks.PER_SECOND;

  private final long self;
  private final RestartHost host;
  private final RandomGenerator random;
  private final Map<Long, Witness> witnesses = new TreeMap<>();
  private Stage stage;

  private int ticksWithoutLeader;
  private long highestTerm;
  private Position floor = Position.NONE;

  /** The highest that the floor has been, or may have been after an earlier restart. */
  private long forgottenThrough;

  /** The term that it skipped to when it last gave up on a witness, or 0. */
  private long eraTerm;

  /**
   * Where the latest owner's log ended when it first answered. Later entries follow the restart.
   */
  private Position ownersEnd = Position.NONE;

  /** {@code term} and {@code lastIndex} are those on the disk. */
  RestartWait(long self, long term, long lastIndex, RestartHost host, RandomGenerator random) {
    this.self = self;
    this.host = host;
    this.random = random;
    stage = host.mayHaveForgotten() ? Stage.WAITING : Stage.OVER;
    // An earlier wait may have ended in this term, with a forgotten vote in it.
    highestTerm = over() ? term : 0;
    forgottenThrough = lastIndex;
  }

  boolean waiting() {
    return stage == Stage.WAITING;
  }

  boolean over() {
    return stage == Stage.OVER;
  }

  /** This replica may have voted in any term up to here. */
  long highestTerm() {
    return highestTerm;
  }

  /** Whether this replica may have acknowledged an entry that a log which ends here lacks. */
  boolean isAbove(Position last) {
    return floor.compareTo(last) > 0;
  }

  /** Whether this replica may once have had this entry with its payloads. */
  boolean mayHaveForgotten(long index) {
    return waiting() || index <= forgottenThrough;
  }

  Position atLeastFloor(Position last) {
    return isAbove(last) ? floor : last;
  }

  /** Takes a summary that was made after this replica's restart. */
  void hear(long from, Summary summary, boolean direct) {
    if (!over()) {
      witness(from).hear(summary, direct, waiting());
    }
    if (waiting()) {
      highestTerm = Math.max(highestTerm, summary.term());
      if (summary.owner() && summary.term() > ownersEnd.term()) {
        ownersEnd = new Position(summary.ownersLastIndex(), summary.term());
      }
    }
  }

  boolean awaitsFirstAnswerOf(long member) {
    return waiting() && witness(member).latest() == null;
  }

  boolean inTouchWith(long member) {
    return witness(member).inTouch();
  }

  /** The members to ask, by the best log known: this replica's own may name too few. */
  Set<Long> membersToAsk(Summary own) {
    Summary best = best(own);
    Set<Long> members = witnessesIn(best.members());
    members.addAll(witnessesIn(best.committedMembers()));
    return members;
  }

  void tick(boolean hasLeader) {
    ticksWithoutLeader =
        hasLeader || waiting() ? 0 : Math.min(ticksWithoutLeader + 1, ELECTION_TICKS);
    witnesses.values().forEach(Witness::tick);
    witnesses.keySet().stream()
        .filter(member -> host.declaredLost(member) || host.gone(member))
        .forEach(this::giveUpOn);
  }

  /**
   * The witnesses that have yet to answer, or whose logs nobody else has reached. None while no
   * majority answers, since giving those up would not help.
   */
  List<Long> awaited(Summary own) {
    Summary best = best(own);
    if (!isMajority(best, witness -> witness.answers() && witness.testified())) {
      return List.of();
    } else if (waiting()) {
      return List.copyOf(unaccounted(best, Witness::givenUp));
    }
    Position highest =
        witnesses.values().stream()
            .map(Witness::word)
            .filter(word -> word.compareTo(own.last()) > 0)
            .max(Comparator.naturalOrder())
            .orElse(null);
    return witnesses.keySet().stream()
        .filter(member -> ticksWithoutLeader == ELECTION_TICKS)
        .filter(member -> witness(member).word().equals(highest))
        .toList();
  }

  void giveUpOn(long member) {
    if (!over()) {
      witness(member).giveUp();
    }
  }

  /**
   * Acts on what has been heard, and on an operator's word (4).
   *
   * @param last where this replica's log ends, synced or not
   * @return the least term that the replica may now be in
   */
  long settle(Summary own, Position last, boolean hasLeader) {
    if (!host.mayHaveForgotten()) {
      end();
      return 0;
    }
    Summary best = best(own);
    boolean givesUp = waiting() && !accountedFor(best, witness -> false);
    if (givesUp && !accountedFor(best, Witness::givenUp)) {
      return 0;
    }
    stage = Stage.BOUND;
    givesUp |= updateFloor(last, hasLeader);
    long term = Math.max(own.term(), highestTerm);
    if (givesUp && (isVoterIn(own.members()) || isVoterIn(best.members()))) {
      Invariant.check(
          witnesses.values().stream().anyMatch(Witness::givenUp),
          "rollback 4: a witness was given up without its own word or an operator's");
      host.onWaitGivenUp();
      // An absent voter may have used the next few terms, for other entries.
      eraTerm = Forks.termOfLaterEra(term, random);
      return eraTerm;
    }
    if (!isAbove(last) && last.term() >= eraTerm) {
      end();
    }
    return term;
  }

  private void end() {
    stage = Stage.OVER;
    floor = Position.NONE;
    witnesses.clear();
  }

  /**
   * Returns whether a word that bound the replica has lapsed. None need lapse while a leader is
   * bringing the log up.
   */
  private boolean updateFloor(Position last, boolean hasLeader) {
    boolean lapsed = false;
    floor = Position.NONE;
    for (Witness witness : witnesses.values()) {
      if (witness.givenUp() && !hasLeader && witness.word().compareTo(last) > 0) {
        witness.lapse();
        lapsed = true;
      }
      floor = atLeastFloor(witness.word());
    }
    forgottenThrough = Math.max(forgottenThrough, floor.index());
    return lapsed;
  }

  private boolean isVoterIn(Membership members) {
    return members.voters().contains(self);
  }

  private Summary best(Summary own) {
    Summary best = own;
    for (Witness witness : witnesses.values()) {
      Summary latest = witness.latest();
      best = latest != null && latest.last().compareTo(best.last()) > 0 ? latest : best;
    }
    return best;
  }

  /**
   * Whether every majority that this replica may have been in has been heard from, or is excused.
   */
  private boolean accountedFor(Summary best, Predicate<Witness> excused) {
    return best.last().index() > 0
        && isMajority(best, Witness::testified)
        && unaccounted(best, excused).isEmpty();
  }

  /**
   * A voter that has discarded its replica knows that it was removed, so it answers only for a
   * membership that the best log has left behind. The map can say as much for it. A learner that
   * has discarded its replica answers if its map shows that it did so before it became one.
   */
  private Set<Long> unaccounted(Summary best, Predicate<Witness> excused) {
    Membership newest = best.members();
    Set<Long> missing =
        missingIn(
            newest,
            member ->
                witness(member).testified()
                    || (newest.learners().contains(member)
                        && witness(member).knowsNothingAfter(newest)));
    if (!host.mapsMembers().equals(newest)) {
      missing.addAll(
          missingIn(best.committedMembers(), member -> witness(member).latest() != null));
    }
    missing.removeIf(member -> excused.test(witness(member)));
    return missing;
  }

  private Set<Long> missingIn(Membership members, Predicate<Long> answered) {
    Set<Long> missing = witnessesIn(members);
    boolean vouched = ownerVouches(members);
    missing.removeIf(member -> vouched || answered.test(member));
    return missing;
  }

  /**
   * Promoting a learner doesn't raise the majority of an even number of voters. So this replica may
   * have committed that, and more, with fewer of the old voters.
   */
  private Set<Long> witnessesIn(Membership members) {
    Set<Long> others = new TreeSet<>(members.voters());
    others.addAll(members.voters().size() % 2 == 0 ? members.learners() : List.of());
    others.remove(self);
    return others;
  }

  /** Either membership will do, since the newer may be in a dead witness's log alone. */
  private boolean isMajority(Summary best, Predicate<Witness> test) {
    return isMajority(best.members(), test) || isMajority(best.committedMembers(), test);
  }

  private boolean isMajority(Membership members, Predicate<Witness> test) {
    return members.isQuorum(voter -> voter == self || test.test(witness(voter)));
  }

  /**
   * An owner's word alone is not enough, since this replica may have helped to depose it. It takes
   * a majority that is in the owner's term, and has no restart of its own to account for. A silent
   * candidate may still hold a forgotten vote of this replica's, so that majority must also have an
   * entry made since the restart: the candidate lacks it, and can get none of their votes.
   */
  private boolean ownerVouches(Membership members) {
    return ownersEnd.term() == highestTerm
        && highestTerm > 0
        && members.isQuorum(voter -> voter != self && isCurrent(witness(voter).latest()));
  }

  private boolean isCurrent(@Nullable Summary summary) {
    return summary != null
        && summary.trust() == Trust.FULL
        && summary.term() == highestTerm
        && summary.last().compareTo(ownersEnd) > 0;
  }

  private Witness witness(long member) {
    return witnesses.computeIfAbsent(member, Witness::new);
  }
}
