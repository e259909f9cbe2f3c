package org.evbuf.server.raft;

import java.util.List;
import java.util.Optional;
import java.util.function.LongPredicate;
import java.util.function.Predicate;

/** What a leader knows of the members that hold the payloads. */
public final class PayloadHolders {
  private final long self;
  private final RaftLog<?> log;
  private final RaftHost<?> host;
  private final FollowerPolicy policy;
  private final List<Progress> followers;
  private final LagMeter ownDisk = new LagMeter();
  private long durableIndex;

  /** The digest of the payloads that no voter which answers can read, or 0. */
  private long outOfReachDigest;

  /** The same, once changes of members need not wait for them. */
  private long lostDigest;

  /** Whether every member said that it lacks those, the learners too. */
  private boolean lostOnAll;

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
   * If all voters that answer lack the very same payloads, those are lost for now, and no change of
   * members waits for them. A silent voter may have the last copy, unless it is {@code
   * goneForGood}. So the log must first say that they are lost, which makes every later leader keep
   * that member: see {@link #mayHaveLost}. One that {@code givesNoPayloads} counts as silent.
   */
  public void findLostPayloads(LongPredicate goneForGood, LongPredicate givesNoPayloads) {
    Predicate<Progress> isSilent = each -> !each.live() || givesNoPayloads.test(each.node);
    long digest = host.lackingDigest();
    List<Long> voters = log.members().voters();
    List<Progress> others =
        followers.stream()
            .filter(each -> voters.contains(each.node) && !goneForGood.test(each.node))
            .toList();
    long silent = others.stream().filter(isSilent).count();
    long gone = voters.stream().filter(goneForGood::test).count();
    boolean allLack =
        (silent == 0 || (silent + gone) * 2 <= voters.size())
            && others.stream().allMatch(isSilent.or(each -> each.lackingDigest == digest));
    lostOnAll = followers.stream().noneMatch(isSilent.or(each -> each.lackingDigest != digest));
    outOfReachDigest = allLack ? digest : 0;
    lostDigest = silent == 0 || host.lacksOnlyLost() ? outOfReachDigest : 0;
  }

  /** Whether the leader lacks payloads that the log is to mark as lost, or has marked. */
  public boolean foundOutOfReach() {
    return outOfReachDigest != 0 && outOfReachDigest == host.lackingDigest();
  }

  /** Whether they were {@link #foundOutOfReach}, and no member may have an intact copy. */
  public boolean foundLostOnAll() {
    return foundOutOfReach() && lostOnAll;
  }

  /** Whether they were {@link #foundLost}, and every later leader will know that too. */
  public boolean loggedLost() {
    return foundLost() && host.lacksOnlyLost();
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

  /**
   * Whether it may have an intact copy of a lost payload. Or it {@link #mayOutdo} them, and none
   * keeps damaged copies of all that it lacks.
   */
  private boolean mayKeepLastCopy(Progress member, List<Long> others) {
    // The log speaks for a member that has said nothing to this leader.
    boolean lacksThem =
        member.match > 0
            ? member.lackingDigest == host.lackingDigest()
            : host.lackingDigest() != 0 && host.lacksOnlyLostOnAll();
    return !lacksThem
        || (mayOutdo(member.node, others)
            && others.stream()
                .noneMatch(other -> running(other) && damagedOn(other) == DamagedShare.ALL));
  }

  /** Whether the member may have a copy, damaged or not, of a payload that may be lost. */
  public boolean mayHaveLost(long node) {
    long digest = host.lackingDigest();
    return anyMayBeLost()
        && (damagedOn(node) != DamagedShare.NONE
            || digest == 0
            || follower(node)
                .filter(each -> !each.live() || each.lackingDigest != digest)
                .isPresent());
  }

  /** A leader whose copy has read right keeps no mark, though it may fail again. */
  private boolean anyMayBeLost() {
    return host.lacksLost()
        || foundLost()
        || log.members().voters().stream()
            .filter(voter -> voter == self || follower(voter).filter(Progress::live).isPresent())
            .anyMatch(voter -> damagedOn(voter) != DamagedShare.NONE);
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
            && !((foundLost() || host.lacksLost())
                && mayKeepLastCopy(follower, log.members().votersWithout(stopped)));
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

  /** Whether the member durably holds every live payload of the entries up to there. */
  public boolean holdsThrough(long node, long index) {
    return node == self
        ? selfComplete() && durableIndex >= index
        : followers.stream().anyMatch(each -> each.node == node && each.completeThrough >= index);
  }

  private static boolean majority(List<Long> voters, LongPredicate test) {
    return voters.stream().filter(test::test).count() > voters.size() / 2;
  }
}
