package org.evbuf.server.raft;

import java.util.List;
import java.util.Optional;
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

  /** The digest of the payloads of which no voter has a copy, or 0. */
  private long lostDigest;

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
   * If all voters lack the very same payloads, those are lost, and no change of members waits for
   * them. A silent voter may have the last copy, unless it is {@code goneForGood}, or the log says
   * that it lacked them.
   */
  public void findLostPayloads(LongPredicate goneForGood) {
    long digest = host.lackingDigest();
    boolean lost =
        digest != 0
            && followers.stream()
                .filter(each -> log.members().voters().contains(each.node))
                .allMatch(each -> lacksToo(each, digest) || goneForGood.test(each.node));
    lostDigest = lost ? digest : 0;
  }

  private boolean lacksToo(Progress voter, long digest) {
    if (voter.live()) {
      return voter.lackingDigest == digest;
    }
    // A damaged copy may have read right since the log said so.
    boolean saidItHasThem = voter.match > 0 && voter.lackingDigest == 0;
    return host.lacksOnlyLost() && !saidItHasThem;
  }

  /** Whether the leader lacks payloads, and they were last found lost. */
  public boolean foundLost() {
    return areLost(host.lackingDigest());
  }

  /**
   * Whether the member may keep a damaged copy of a payload that none of these others can read.
   * They then count as {@link #filled} only because that payload was found lost.
   */
  public boolean mayOutdo(long node, List<Long> others) {
    return damagedOn(node) != DamagedShare.NONE
        && others.stream().noneMatch(other -> filled(other) && holdsEvenLost(other));
  }

  /** Whether it {@link #mayOutdo} them, and none keeps damaged copies of all that it lacks. */
  private boolean mayKeepLastCopy(long node, List<Long> others) {
    return mayOutdo(node, others)
        && others.stream()
            .noneMatch(other -> running(other) && damagedOn(other) == DamagedShare.ALL);
  }

  /** Whether the member may have a copy, damaged or not, of a payload that was found lost. */
  public boolean mayHaveLost(long node) {
    long digest = host.lackingDigest();
    return (host.lacksLost() || foundLost())
        && (damagedOn(node) != DamagedShare.NONE
            || digest == 0
            || follower(node).filter(each -> each.lackingDigest != digest).isPresent());
  }

  private DamagedShare damagedOn(long node) {
    return node == self
        ? host.damagedShare()
        : follower(node).map(each -> each.damaged).orElse(DamagedShare.NONE);
  }

  private boolean holdsEvenLost(long node) {
    return node == self
        ? host.payloadStatus() == PayloadStatus.COMPLETE
        : follower(node).filter(each -> each.status == PayloadStatus.COMPLETE).isPresent();
  }

  private Optional<Progress> follower(long node) {
    return followers.stream().filter(each -> each.node == node).findFirst();
  }

  boolean areLost(long lackingDigest) {
    return lackingDigest != 0 && lackingDigest == lostDigest;
  }

  /** Whether a replica that reports this durably holds every payload that can be had. */
  boolean complete(PayloadStatus status, long lackingDigest) {
    return status == PayloadStatus.COMPLETE || areLost(lackingDigest);
  }

  /** Whether a replica that reports this has no repair left that could succeed. */
  boolean repaired(PayloadStatus status, long lackingDigest) {
    return status != PayloadStatus.REPAIRING || areLost(lackingDigest);
  }

  private boolean selfComplete() {
    return complete(host.payloadStatus(), host.lackingDigest());
  }

  /**
   * Whether the member has nothing to fetch: it durably holds every live payload, but for those
   * that are on their way to it. Under steady load only the quickest majority ever holds them all.
   */
  public boolean filled(long node) {
    return holdsThrough(node, log.commit())
        || (node == self
            ? selfComplete() && ownDisk.ticks() <= Progress.BEHIND_TICKS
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
                voter -> running(voter) && holdsThrough(voter, follower.stoppedBy))
            && !(foundLost() && mayKeepLastCopy(stopped, log.members().votersWithout(stopped)));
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
        ? selfComplete() && durableIndex >= index
        : followers.stream().anyMatch(each -> each.node == node && each.completeThrough >= index);
  }

  private static boolean majority(List<Long> voters, LongPredicate test) {
    return voters.stream().filter(test::test).count() > voters.size() / 2;
  }
}
