package org.evbuf.server.raft;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.evbuf.server.raft.RaftMessage.VoteReply;
import org.evbuf.server.raft.RaftMessage.VoteRequest;
import org.evbuf.server.raft.RaftState.Position;
import org.evbuf.server.support.Invariant;
import org.jspecify.annotations.Nullable;

/**
 * A replica's votes: asks for them, counts those that it gets, and decides whether to give its own.
 */
final class Election {
  private final Set<Long> preVotes = new HashSet<>();
  private final Map<Long, VoteReply> votes = new HashMap<>();
  private final long self;
  private final RaftLog<?> log;
  private final HardState hardState;
  private final SyncState<?> syncState;
  private final RestartWait wait;
  private final VoteSaving saving;

  /** It has stood in the present term, and has neither won nor followed anyone since. */
  private boolean standing;

  /** Where the log ended when this replica resigned. See {@link #concedeTail}. */
  private @Nullable Position concededTail;

  Election(
      long self,
      RaftLog<?> log,
      HardState hardState,
      SyncState<?> syncState,
      RestartWait wait,
      VoteSaving saving) {
    this.self = self;
    this.log = log;
    this.hardState = hardState;
    this.syncState = syncState;
    this.wait = wait;
    this.saving = saving;
  }

  /**
   * Asks for pre-votes. Votes of the present term still count, since slow voters send them late.
   */
  void beginPreVote() {
    preVotes.clear();
    requestVotes(true);
  }

  /** Asks for votes in a term that has just begun. */
  void stand() {
    votes.clear();
    standing = true;
    requestVotes(false);
  }

  /** Votes of the present term no longer count. */
  void end() {
    standing = false;
  }

  /**
   * For a leader that resigns: until its log changes, it votes as if that ended at the commit
   * index. It has committed nothing beyond, and a later leader commits with this replica's help
   * only by appending to its log. Both hold only once its term's first entry has committed. A
   * change of members is never conceded, since it is in force before it commits.
   */
  void concedeTail() {
    if (log.termAt(log.commit()) == hardState.term() && log.members().index() <= log.commit()) {
      concededTail = log.lastPosition();
    }
  }

  void requestVotes(boolean pre) {
    if (pre && saving.underWay()) {
      return;
    }
    Position last = log.lastPosition();
    for (long voter : log.members().voters()) {
      if (voter != self) {
        hardState.send(
            voter,
            new VoteRequest(
                pre ? hardState.term() + 1 : hardState.term(), pre, last.index(), last.term()));
      }
    }
  }

  void countPreVote(long from) {
    if (log.members().voters().contains(from)) {
      preVotes.add(from);
    }
  }

  void count(long from, VoteReply vote) {
    if (log.members().voters().contains(from)) {
      votes.put(from, vote);
    }
  }

  /** Those of the present term, by voter. */
  Map<Long, VoteReply> votes() {
    return votes;
  }

  /** Whether the sender of this pre-vote request would itself prefer this replica's log. */
  boolean isBehind(VoteRequest request) {
    return request.term() == hardState.term() + 1 && leadOf(request) < 0;
  }

  boolean wonPreVote() {
    return majorityWithSelf(preVotes);
  }

  boolean won() {
    boolean won = standing && majorityWithSelf(votes.keySet()) && hardState.durable();
    if (won) {
      Invariant.check(
          hardState.term() > wait.highestTerm() && !wait.isAbove(log.lastPosition()),
          "rollback 3: a replica won with a vote that its witnesses forbid");
      Invariant.check(
          Generation.ofTerm(hardState.term()) == Generation.ofIndex(log.lastIndex()),
          "rollback 8: a replica won in another generation than its log's");
    }
    return won;
  }

  private boolean majorityWithSelf(Set<Long> others) {
    return log.members().isQuorum(voter -> voter == self || others.contains(voter));
  }

  /**
   * Answers a pre-vote, which changes no term or vote here.
   *
   * @param sticksToLeader this replica leads, or has lately heard from its leader
   * @param justStood this replica has just asked for pre-votes itself
   */
  void onPreVote(long from, VoteRequest request, boolean sticksToLeader, boolean justStood) {
    int lead = leadOf(request);
    // Of two equals that stand at once, one gives way, or they would split the vote.
    boolean rival = justStood && lead == 0 && self < from;
    boolean granted =
        request.term() > hardState.term()
            && lead >= 0
            && syncState.mayVote()
            && !sticksToLeader
            && !rival;
    hardState.send(from, new VoteReply(granted ? request.term() : hardState.term(), true, granted));
    if (granted) {
      saving.onPreVoteGiven(request.term());
    }
  }

  /**
   * Answers a request of the present term. {@code onNewVote} runs if this is its first vote in it.
   */
  void onVoteRequest(long from, VoteRequest request, Runnable onNewVote) {
    boolean undecided = hardState.votedFor() == 0 && hardState.term() > wait.highestTerm();
    boolean granted =
        syncState.mayVote() && (undecided || hardState.votedFor() == from) && leadOf(request) >= 0;
    if (granted && undecided) {
      Invariant.check(!wait.waiting(), "rollback 2: a vote during the restart wait");
      hardState.save(hardState.term(), from);
      onNewVote.run();
    }
    hardState.send(
        from, new VoteReply(hardState.term(), false, granted, log.lastPosition(), log.commit()));
  }

  /** Positive if the candidate's log is more up to date than this one, and 0 if they are equal. */
  private int leadOf(VoteRequest request) {
    Position last = log.lastPosition();
    Position own = last.equals(concededTail) ? log.positionAt(log.commit()) : last;
    return new Position(request.lastIndex(), request.lastTerm()).compareTo(wait.atLeastFloor(own));
  }
}
