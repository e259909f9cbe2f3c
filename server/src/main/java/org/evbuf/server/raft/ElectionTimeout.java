package org.evbuf.server.raft;

import java.util.random.RandomGenerator;

/** When a replica that hears no leader stands for election, and when it stands again. */
final class ElectionTimeout {
  /** Ticks of silence before the follower of the best rank stands for election. */
  private static final int ELECTION_TICKS = 12;

  /** A replica that heard its leader this recently refuses pre-votes. */
  private static final int STICKY_LEADER_TICKS = ELECTION_TICKS - 2;

  private final RaftPolicy policy;
  private final RandomGenerator random;
  private final LeaderSilence silence = new LeaderSilence();
  private int elapsedTicks;
  private int timeoutTicks;
  private int lostElections;

  ElectionTimeout(RaftPolicy policy, RandomGenerator random) {
    this.policy = policy;
    this.random = random;
    awaitPreferredLeader();
  }

  void tick() {
    elapsedTicks++;
    silence.tick();
  }

  /** Since the leader was heard, or the phase began. */
  int elapsedTicks() {
    return elapsedTicks;
  }

  /**
   * A leader that is {@code active}, which is known and not quiesced, gets as long as it lately
   * took.
   */
  boolean expired(boolean active) {
    return elapsedTicks >= timeoutTicks + extraTicks(active);
  }

  /** Whether it is too early to help another replica stand. */
  boolean recent(boolean active) {
    return elapsedTicks < STICKY_LEADER_TICKS + extraTicks(active);
  }

  private int extraTicks(boolean active) {
    return active ? silence.extraTicks() : 0;
  }

  /** A request for pre-votes is repeated at every tick at first, and then more seldom. */
  boolean preVoteDue() {
    return elapsedTicks % (elapsedTicks < ELECTION_TICKS ? 1 : 4) == 0;
  }

  void restart() {
    elapsedTicks = 0;
    timeoutTicks = ELECTION_TICKS + Math.max(0, policy.rank() - 1);
  }

  /** Adds so many of the usual timeouts. */
  void extend(int timeouts) {
    timeoutTicks += timeouts * ELECTION_TICKS;
  }

  void shortenTo(int ticks) {
    timeoutTicks = ticks;
  }

  /**
   * A new or restarted replica leaves the first election to the preferred member. After a restart
   * of all nodes, the quickest would otherwise win twice their share.
   */
  void awaitPreferredLeader() {
    timeoutTicks = policy.rank() == 0 ? 0 : 4 * ELECTION_TICKS + random.nextInt(ELECTION_TICKS);
  }

  /** Nodes that are restarted together take seconds more or less to replay their logs. */
  void awaitPreferredLeadersStart() {
    extend(policy.rank() == 0 ? 0 : 5);
  }

  /** A round takes two syncs, so it must be given longer each time in case the disks are slow. */
  void onCampaign() {
    timeoutTicks = random.nextInt(4, ELECTION_TICKS) << Math.min(lostElections++, 4);
  }

  void onWon() {
    lostElections = 0;
  }

  /** A leader that was given up for lost and is back has shown how late it can be. */
  void onNewLeader(boolean wasGivenUp) {
    silence.onHeard(wasGivenUp ? ELECTION_TICKS : 0);
    lostElections = 0;
  }

  void onLeaderHeard(boolean quiesced) {
    silence.onHeard(quiesced ? 0 : elapsedTicks);
    elapsedTicks = 0;
  }
}
