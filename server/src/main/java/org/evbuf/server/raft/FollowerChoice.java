package org.evbuf.server.raft;

import java.util.Comparator;
import java.util.List;
import org.evbuf.server.support.ByteLimits;
import org.evbuf.server.support.CoverageMark;
import org.evbuf.server.support.Ticks;

/**
 * Chooses the followers that get new entries at once, with their payloads: only as many as make a
 * majority. The others are <em>spares</em>, and get entries once they are committed, bare. So an
 * uncommitted entry has its payload in every log, and elections need no rule of their own.
 *
 * <p>Each range goes to the followers that would finish it first. They are changed in mid-range
 * only if a spare could start over and still be done sooner. A late one is replaced, not joined: in
 * a burst all are somewhat late, and a third copy would only make them later. See
 * journal/decisions/late-copies.md.
 */
final class FollowerChoice {
  /** A follower that was late is expected to be as late again. That halves in 3.5 s. */
  private static final double FADING_PER_TICK = 0.995;

  /** Lag is counted in ticks, so fewer than this may be no lag at all. */
  private static final int LEAST_LATE_TICKS = 2;

  /** What each place in the preferred order counts for, so that noise doesn't upset that order. */
  private static final int PREFERENCE_MS = 10;

  /** A voter that is silent for this long may be lost, with one of only two copies. */
  private static final int SUSPECT_TICKS = 20;

  /** A little longer than the time between two calls of {@link #wantAllCopies}. */
  private static final int WANTED_TICKS = 12;

  /** A follower stays a spare for as long as those of an earlier resort make a majority. */
  private enum Resort {
    FIRST,
    UNFIT,
    /** Nobody has seen to its room, and payloads would take the last. */
    OVERFULL,
    /** It then counts toward no commit, and takes no needed copy with it when it stops. */
    TAKEN_OUT
  }

  private final RaftLog<?> log;
  private final FollowerPolicy policy;

  private final ByteLimits limits;
  private final List<Progress> followers;
  private final Comparator<Progress> bestFirst;
  private final LagMeter ownDisk = new LagMeter();
  private boolean ownDiskIsLate;
  private int wantedTicks;

  FollowerChoice(
      RaftLog<?> log,
      FollowerPolicy policy,
      ByteLimits limits,
      List<Progress> followers,
      long firstIndex) {
    this.log = log;
    this.policy = policy;

    this.limits = limits;
    this.followers = followers;
    bestFirst =
        Comparator.comparing((Progress each) -> !each.keepsUp() || each.match < firstIndex)
            .thenComparing(this::resort)
            .thenComparing(each -> !isInMidRange(each))
            .thenComparingInt(
                each -> expectedMs(each) + PREFERENCE_MS * policy.preferenceFor(each.node));
  }

  private boolean isInMidRange(Progress follower) {
    return follower.chosen
        && !follower.late
        && log.bytesBetween(log.commit(), log.lastIndex()) > limits.worthResending();
  }

  private int expectedMs(Progress follower) {
    return policy.expectedMs(follower.node) + (int) follower.lateMs;
  }

  /** Entries up to {@code releasedIndex} have been given to the disk and the chosen followers. */
  void tick(long durableIndex, long releasedIndex) {
    wantedTicks = Math.max(0, wantedTicks - 1);
    // The followers are sorted, so the last is a spare if any is.
    int spareMs = followers.isEmpty() ? 0 : expectedMs(followers.get(followers.size() - 1));
    int limitTicks = LEAST_LATE_TICKS + (policy.usualCommitMs() + spareMs) / Ticks.TICK_MS;
    ownDisk.tick(durableIndex, releasedIndex);
    ownDiskIsLate = Math.max(ownDisk.ticks(), policy.ownSyncMs() / Ticks.TICK_MS) >= limitTicks;
    for (Progress follower : followers) {
      follower.lag.tick(follower.match, releasedIndex);
      follower.chosenTicks =
          follower.chosen ? Math.min(follower.chosenTicks + 1, Progress.BEHIND_TICKS) : 0;
      int lagTicks = Math.min(follower.lag.ticks(), follower.chosenTicks);
      // Beside a slow spare the limit is beyond what the lag is counted to.
      follower.late =
          lagTicks >= limitTicks || (lagTicks == Progress.BEHIND_TICKS && follower.stuck());
      follower.lateMs =
          Math.max(follower.lateMs * FADING_PER_TICK, follower.late ? lagTicks * Ticks.TICK_MS : 0);
    }
  }

  /** A copy was lost, or a change of members is about to rely on every copy. */
  void wantAllCopies() {
    wantedTicks = WANTED_TICKS;
  }

  CopyDemand demand() {
    boolean urgent = wantedTicks > 0;
    boolean anySilent = false;
    for (Progress follower : followers) {
      urgent |= policy.takenOut(follower.node) || !votes(follower);
      anySilent |= follower.silentTicks > SUSPECT_TICKS;
    }
    return urgent ? CopyDemand.URGENT : anySilent ? CopyDemand.DUE : CopyDemand.LATE;
  }

  /** The {@code successor}, if there is one, needs every entry to take over. */
  void choose(long successor) {
    int wanted =
        demand() == CopyDemand.URGENT || policy.choosesAll()
            ? followers.size()
            : log.members().majority() - (ownDiskIsLate ? 0 : 1);
    followers.sort(bestFirst);
    for (Progress follower : followers) {
      boolean chosen = follower.node == successor || (wanted > 0 && !isSpared(follower));
      wanted -= chosen ? 1 : 0;
      if (chosen && !follower.chosen) {
        CoverageMark.SPARE_CHOSEN.reached();
        follower.bareThrough = log.commit();
      }
      follower.chosen = chosen;
    }
  }

  private boolean isSpared(Progress follower) {
    Resort own = resort(follower);
    if (own == Resort.FIRST) {
      return false;
    }
    long earlier =
        followers.stream()
            .filter(each -> each.keepsUp() && votes(each) && resort(each).compareTo(own) < 0)
            .count();
    boolean leaderCounts = !ownDiskIsLate || own == Resort.TAKEN_OUT;
    return (leaderCounts ? 1 : 0) + earlier >= log.members().majority();
  }

  /** A learner that got its entries bare would never be promoted under load. */
  private Resort resort(Progress follower) {
    if (policy.takenOut(follower.node)) {
      return Resort.TAKEN_OUT;
    } else if (policy.overfull(follower.node)) {
      return Resort.OVERFULL;
    }
    return policy.needsRelief(follower.node) && votes(follower) && !policy.choosesAll()
        ? Resort.UNFIT
        : Resort.FIRST;
  }

  private boolean votes(Progress follower) {
    return log.members().voters().contains(follower.node);
  }
}
