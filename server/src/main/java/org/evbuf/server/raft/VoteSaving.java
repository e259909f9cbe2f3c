package org.evbuf.server.raft;

import java.util.List;
import org.evbuf.server.support.Ticks;

/**
 * The time in which an election waits for disks. A candidate or voter says nothing until its term
 * is saved, so on slow disks a second election would begin before the first could end, and each
 * would spoil the other. No time is allowed for syncs of a few milliseconds. See
 * journal/decisions/slow-syncs.md.
 */
final class VoteSaving {
  private final RaftLog<?> log;
  private final HardState hardState;
  private final FollowerPolicy policy;
  private long backedTerm;
  private int ticksLeft;

  VoteSaving(RaftLog<?> log, HardState hardState, FollowerPolicy policy) {
    this.log = log;
    this.hardState = hardState;
    this.policy = policy;
  }

  /** How long the slowest fit one of these takes to save: a sync under way, and then its own. */
  static int ticksOf(List<Long> voters, FollowerPolicy policy) {
    int syncMs =
        voters.stream()
            .filter(voter -> !policy.needsRelief(voter))
            .mapToInt(policy::syncMs)
            .reduce(0, Math::max);
    return 2 * Math.min(syncMs / Ticks.TICK_MS, Leadership.QUORUM_TICKS);
  }

  /** Meanwhile this replica neither asks for pre-votes nor answers them. */
  boolean underWay() {
    return ticksLeft > 0 || !hardState.durable();
  }

  /** Only the first for a term counts, or a member that can't win would keep the others out. */
  void onPreVoteGiven(long term) {
    if (term > backedTerm) {
      backedTerm = term;
      begin();
    }
  }

  /** The others' time begins once this replica has saved, and so has sent its part. */
  void begin() {
    ticksLeft = ticksOf(log.members().voters(), policy);
  }

  void end() {
    ticksLeft = 0;
    backedTerm = 0;
  }

  void tick() {
    if (ticksLeft > 0 && hardState.durable()) {
      ticksLeft--;
    }
  }
}
