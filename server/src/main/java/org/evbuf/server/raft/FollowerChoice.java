package org.evbuf.server.raft;

import java.util.Comparator;
import java.util.List;
import org.evbuf.server.support.CoverageMark;

/**
 * Chooses the followers that get new entries at once, with their payloads: only as many as make a
 * majority. The others are <em>spares</em>, and get entries once they are committed, bare. So an
 * uncommitted entry has its payload in every log, and elections need no rule of their own.
 *
 * <p>A chosen follower that is late is replaced, not joined by a spare: in a burst all are somewhat
 * late, and a third copy would only make them later. See journal/late-copies.md.
 */
final class FollowerChoice {
  /**
   * For this long after it was late, a follower is chosen last, or the leader's disk isn't relied
   * on.
   */
  private static final int AVOID_TICKS = 800;

  /** A voter that is silent for this long may be lost, with one of only two copies. */
  private static final int SUSPECT_TICKS = 20;

  /** A little longer than the time between two calls of {@link #wantAllCopies}. */
  private static final int WANTED_TICKS = 12;

  private final RaftLog<?> log;
  private final RaftHost<?> host;
  private final List<Progress> followers;
  private final Comparator<Progress> bestFirst;
  private final LagMeter ownDisk = new LagMeter();
  private int avoidOwnDiskTicks;
  private int wantedTicks;

  FollowerChoice(RaftLog<?> log, RaftHost<?> host, List<Progress> followers, long firstIndex) {
    this.log = log;
    this.host = host;
    this.followers = followers;
    bestFirst =
        Comparator.comparing((Progress each) -> !each.keepsUp() || each.match < firstIndex)
            .thenComparingInt(each -> each.avoidTicks)
            .thenComparingInt(each -> host.preferenceFor(each.node));
  }

  /** Entries up to {@code releasedIndex} have been given to the disk and the chosen followers. */
  void tick(long durableIndex, long releasedIndex) {
    int lateTicks = host.lateTicks();
    ownDisk.tick(durableIndex, releasedIndex);
    avoidOwnDiskTicks =
        ownDisk.ticks() >= lateTicks ? AVOID_TICKS : Math.max(0, avoidOwnDiskTicks - 1);
    wantedTicks = Math.max(0, wantedTicks - 1);
    for (Progress follower : followers) {
      follower.lag.tick(follower.match, releasedIndex);
      follower.chosenTicks = follower.chosen ? Math.min(follower.chosenTicks + 1, AVOID_TICKS) : 0;
      boolean late = Math.min(follower.lag.ticks(), follower.chosenTicks) >= lateTicks;
      follower.avoidTicks = late ? AVOID_TICKS : Math.max(0, follower.avoidTicks - 1);
    }
  }

  /** A copy was lost, or a change of members or of leader is about to rely on every copy. */
  void wantAllCopies() {
    wantedTicks = WANTED_TICKS;
  }

  /** Whether every member should get, and fetch, its payloads at once. */
  boolean urgent() {
    boolean urgent = wantedTicks > 0;
    for (Progress follower : followers) {
      urgent |=
          follower.silentTicks > SUSPECT_TICKS || !log.members().voters().contains(follower.node);
    }
    return urgent;
  }

  /** For how long no spare has been called on. */
  int settledTicks() {
    int ticks = AVOID_TICKS;
    for (Progress follower : followers) {
      ticks = follower.chosen ? Math.min(ticks, follower.chosenTicks) : ticks;
    }
    return ticks;
  }

  void choose() {
    int wanted =
        urgent() ? followers.size() : log.members().majority() - (avoidOwnDiskTicks > 0 ? 0 : 1);
    followers.sort(bestFirst);
    for (int i = 0; i < followers.size(); i++) {
      Progress follower = followers.get(i);
      boolean chosen = i < wanted || host.prefersAllCopiesAt(follower.node);
      if (chosen && !follower.chosen) {
        CoverageMark.SPARE_CHOSEN.reached();
        follower.bareThrough = log.commit();
      }
      follower.chosen = chosen;
    }
  }
}
