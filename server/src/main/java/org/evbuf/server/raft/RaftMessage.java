package org.evbuf.server.raft;

import org.evbuf.protocol.Membership;
import org.evbuf.protocol.NodeReport.Trust;
import org.evbuf.protocol.wire.Tag;

/** What the replicas of one group say to each other. */
public sealed interface RaftMessage {
  long term();

  /** A pre-vote names the term that the sender would take, and changes nobody's. */
  @Tag(1)
  record VoteRequest(long term, boolean pre, long lastIndex, long lastTerm)
      implements RaftMessage {}

  /**
   * The answer to a vote or a pre-vote.
   *
   * <p>Says where the voter's log ends and how much of it is committed, so that the winner sends it
   * just what it lacks.
   */
  @Tag(2)
  record VoteReply(long term, boolean pre, boolean granted, RaftState.Position last, long commit)
      implements RaftMessage {
    public VoteReply(long term, boolean pre, boolean granted) {
      this(term, pre, granted, RaftState.Position.NONE, 0);
    }
  }

  /**
   * Goes with the entries after {@code prevIndex}, which may be none.
   *
   * @param attempt echoed by a {@link Reject}, so that one gap causes one rewind
   * @param awaited the follower is a chosen one, so it syncs and acknowledges at once
   */
  @Tag(3)
  record Append(
      long term, long prevIndex, long prevDigest, long commit, int attempt, boolean awaited)
      implements RaftMessage {}

  @Tag(4)
  record Reject(long term, int attempt, long resumeAfter) implements RaftMessage {}

  /**
   * Keeps followers from starting an election, and confirms the leader for the reads of one round.
   *
   * @param heldByAll no member needs the entries up to here again
   * @param quiesced the group has long been idle, and the next heartbeats will come more slowly
   * @param awaited the follower acknowledges at once, and not with its node's next heartbeats
   */
  @Tag(5)
  record Heartbeat(
      long term,
      long round,
      long commit,
      long heldByAll,
      boolean quiesced,
      CopyDemand copies,
      boolean awaited)
      implements RaftMessage {}

  /**
   * A follower's progress.
   *
   * @param index its log is durable, and equal to the leader's, up to here
   * @param digest that of its entry there, by which the leader checks that
   * @param payloads those of the entries up to there
   * @param lackingDigest see {@link RaftHost#lackingDigest}
   */
  @Tag(6)
  record Ack(
      long term,
      long round,
      long index,
      long digest,
      PayloadStatus payloads,
      long lackingDigest,
      DamagedShare damaged,
      long commit)
      implements RaftMessage {}

  @Tag(7)
  record TimeoutNow(long term) implements RaftMessage {}

  /** Answers an {@link Ack} of an entry that the leader's log lacks. */
  @Tag(22)
  record Disown(long term, long index, long digest) implements RaftMessage {}

  /** A step in comparing logs, which even a replica that takes no part makes. */
  sealed interface RollbackCheck extends RaftMessage {}

  /**
   * Asks for a {@link Summary}, and changes nobody's term.
   *
   * @param restarted the sender may no longer have what it has acknowledged
   */
  @Tag(8)
  record Compare(long term, long nonce, boolean restarted, History.Tip tip)
      implements RollbackCheck {}

  /** Whether one log has all that another has committed. */
  enum Kinship {
    /** It has yet to get as far, or is of another generation. */
    UNKNOWN,
    CONTINUES,
    LEFT_OUT,
    /** It has got as far, and can no longer tell. */
    FORGOTTEN
  }

  /**
   * A replica's term and log, in brief.
   *
   * @param nonce that of the {@link Compare}, or 0 if a diverged replica sends it unasked
   * @param discarded the sender has freed its replica, and so has forgotten its log
   * @param ownersLastIndex where the sender's log ends, synced or not, if it is the owner; else 0
   * @param last the last entry that the sender has durably
   * @param mapsMembersIndex that of the group's membership in the sender's map
   * @param kinship what its log has of the asker's
   */
  @Tag(9)
  record Summary(
      long term,
      long nonce,
      Trust trust,
      boolean discarded,
      long ownersLastIndex,
      RaftState.Position last,
      Membership members,
      Membership committedMembers,
      long mapsMembersIndex,
      History.Tip tip,
      Kinship kinship)
      implements RollbackCheck {
    public boolean owner() {
      return ownersLastIndex > 0;
    }
  }

  /** A question that a third member passes on, because the witness doesn't answer directly. */
  @Tag(20)
  record CompareVia(long asker, long witness, Compare compare) implements RollbackCheck {
    @Override
    public long term() {
      return compare.term();
    }
  }

  /** Its answer, which goes back the same way. */
  @Tag(21)
  record SummaryVia(long asker, long witness, Summary summary) implements RollbackCheck {
    @Override
    public long term() {
      return summary.term();
    }
  }
}
