package org.evbuf.server.raft;

import java.util.List;
import java.util.function.LongPredicate;

/** What a leader knows of the members that hold the payloads. */
public final class PayloadHolders {
  private final long self;
  private final RaftLog<?> log;
  private final RaftHost<?> host;
  private final FollowerPolicy policy;
  private final List<Progress> followers;
  private final LagMeter ownDisk = new LagMeter();
  private long durableIndex;

  PayloadHolders(
      long self,
      RaftLog<?> log,
      RaftHost<?> host,
      FollowerPolicy policy,
      List<Progress> followers) {
    this.self = self;
    this.log = log;
    this.host = host;
    this.policy = policy;
    this.followers = followers;
  }

  void tick(long releasedIndex) {
    ownDisk.tick(durableIndex, releasedIndex);
  }

  void onDurable(long index) {
    durableIndex = index;
  }

  /**
   * Whether the member has nothing to fetch: it durably holds every live payload, but for those
   * that are on their way to it. Under steady load only the quickest majority ever holds them all.
   */
  public boolean filled(long node) {
    return holdsThrough(node, log.commit())
        || (node == self
            ? host.payloadStatus() == PayloadStatus.COMPLETE
                && ownDisk.ticks() <= Progress.BEHIND_TICKS
            : followers.stream().anyMatch(each -> each.node == node && each.filled()));
  }

  /** Whether a majority of these voters is {@link #filled}. */
  public boolean majorityFilled(List<Long> voters) {
    return majority(voters, this::filled);
  }

  /** Whether a majority of these voters durably holds every live payload that is committed. */
  boolean majorityHoldsCommitted(List<Long> voters) {
    return majority(voters, voter -> holdsThrough(voter, log.commit()));
  }

  /**
   * Whether a majority of the voters, without this one, holds all that it may have acknowledged. It
   * must have stopped for good, and a round since then must have confirmed this leader.
   */
  public boolean canDoWithout(long stopped) {
    for (Progress follower : followers) {
      if (follower.node == stopped) {
        follower.stoppedBy = Math.min(follower.stoppedBy, log.lastIndex());
        return majority(
            log.members().voters(),
            voter -> running(voter) && holdsThrough(voter, follower.stoppedBy));
      }
    }
    return stopped != self;
  }

  /**
   * Whether the members that are taken out may stop: all other voters have nothing to fetch, a
   * majority of voters among those holds what is committed, and no later commit can count on the
   * rest.
   */
  public boolean canDoWithoutThoseOut() {
    List<Long> voters = log.members().voters();
    return !policy.takenOut(self)
        && followers.stream()
            .noneMatch(
                each -> policy.takenOut(each.node) && (each.chosen || each.sent > log.commit()))
        && voters.stream()
            .allMatch(voter -> policy.takenOut(voter) || (running(voter) && filled(voter)))
        && majority(voters, voter -> !policy.takenOut(voter) && holdsThrough(voter, log.commit()));
  }

  private boolean running(long node) {
    return node == self
        || followers.stream()
            .anyMatch(
                each -> each.node == node && each.keepsUp() && each.stoppedBy == Long.MAX_VALUE);
  }

  private boolean holdsThrough(long node, long index) {
    return node == self
        ? host.payloadStatus() == PayloadStatus.COMPLETE && durableIndex >= index
        : followers.stream().anyMatch(each -> each.node == node && each.completeThrough >= index);
  }

  private static boolean majority(List<Long> voters, LongPredicate test) {
    return voters.stream().filter(test::test).count() > voters.size() / 2;
  }
}
