package org.evbuf.server.raft;

import java.util.function.IntFunction;
import java.util.random.RandomGenerator;
import org.evbuf.protocol.Membership;
import org.evbuf.protocol.NodeReport.Trust;
import org.evbuf.server.raft.RaftMessage.Ack;
import org.evbuf.server.raft.RaftMessage.Append;
import org.evbuf.server.raft.RaftMessage.Heartbeat;
import org.evbuf.server.raft.RaftMessage.Reject;
import org.evbuf.server.raft.RaftMessage.VoteReply;
import org.evbuf.server.raft.RaftMessage.VoteRequest;
import org.evbuf.server.raft.RaftState.Position;
import org.evbuf.server.support.ByteLimits;
import org.evbuf.server.support.CoverageMark;
import org.evbuf.server.support.Invariant;
import org.jspecify.annotations.Nullable;

/**
 * One replica's part in Raft: its changes of phase, and following a leader. {@link Leadership} does
 * the leading, {@link Election} the voting, {@link HardState} keeps the term and vote, {@link
 * SyncState} replaces the state, and {@link RollbackGuard} guards against rolled-back disks.
 * Messages, ticks and finished syncs go in, and effects come out through the {@link RaftHost}.
 */
public final class RaftGroup<E extends LogEntry> {
  /** Ticks of silence before the follower of the best rank stands for election. */
  private static final int ELECTION_TICKS = 12;

  /** A replica that heard its leader this recently refuses pre-votes. */
  private static final int STICKY_LEADER_TICKS = ELECTION_TICKS - 2;

  /**
   * A quiesced group acts on one tick in this many, which slows its heartbeats and timeouts alike.
   */
  private static final int QUIESCED_SLOWDOWN = 4;

  private final long self;
  private final RaftHost<E> host;
  private final RaftPolicy policy;
  private final ByteLimits limits;
  private final RandomGenerator random;
  private final RaftLog<E> log;
  private final HardState hardState;
  private final SyncState<E> syncState;
  private final RestartWait wait;
  private final RollbackGuard guard;
  private final Election election;
  private final LeaderSilence silence = new LeaderSilence();
  private Phase phase = Phase.FOLLOWER;
  private @Nullable Leadership<E> leadership;
  private long durableSequence;
  private long durableIndex;
  private long leader;

  /** The leader that fell silent, until another is heard or elected. */
  private long lostLeader;

  /** The log equals the present leader's up to here. */
  private long verified;

  private long acked;
  private long heldByAll;
  private int elapsedTicks;
  private int timeoutTicks;
  private int lostElections;
  private boolean leaderQuiesced;
  private boolean leaderWantsFetch;

  /**
   * A repair may end before any leader hears of it. It is reported all the same, so that the leader
   * has the spares fetch their copies at once.
   */
  private boolean repairUnreported;

  /** The last entry whose acknowledgement the leader waits for. Heartbeats bring it the rest. */
  private long awaitedIndex;

  public RaftGroup(
      long self,
      RaftReplay<E> replayed,
      RaftHost<E> host,
      RaftPolicy policy,
      RestartHost restart,
      ByteLimits limits,
      RandomGenerator random) {
    this.self = self;
    this.host = host;
    this.policy = policy;
    this.limits = limits;
    this.random = random;
    log = replayed.log();
    hardState = new HardState(host, replayed.term, replayed.votedFor);
    syncState = new SyncState<>(log, host);
    wait = new RestartWait(self, restart, random);
    election = new Election(self, log, hardState, syncState, wait);
    guard =
        new RollbackGuard(
            self, log, hardState, syncState, wait, () -> durableIndex, host, restart, random);
    durableIndex = log.lastIndex();
    verified = log.commit();
    timeoutTicks = ELECTION_TICKS + random.nextInt(ELECTION_TICKS);
  }

  public RaftState state() {
    return syncState.state(term(), hardState.votedFor());
  }

  public RaftLog<E> log() {
    return log;
  }

  public long term() {
    return hardState.term();
  }

  public Phase phase() {
    return phase;
  }

  /** For how long a follower has not heard its leader. */
  public int silentTicks() {
    return elapsedTicks;
  }

  /**
   * The leader, if it has been heard from lately, or 0. A blank replica has no timer to forget one
   * by.
   */
  public long leader() {
    return blank() ? 0 : leader;
  }

  public @Nullable Leadership<E> leadership() {
    return leadership;
  }

  public RollbackGuard rollbackGuard() {
    return guard;
  }

  public boolean blank() {
    return syncState.blank();
  }

  /** Whether the payloads that this replica lacks are due at once. */
  public boolean mustFetchNow() {
    return leadership != null || leader == 0 || leaderWantsFetch;
  }

  public boolean installing() {
    return syncState.installing();
  }

  // Inputs.

  /** All of a node's groups get the same {@code tick} number, so their heartbeats share packets. */
  public void tick(long tick) {
    repairUnreported |= host.payloadStatus() == PayloadStatus.REPAIRING;
    boolean quiesced = leadership != null ? leadership.quiesced() : leaderQuiesced;
    if (installing() || (quiesced && tick % QUIESCED_SLOWDOWN != 0)) {
      return;
    }
    guard.tick();
    if (!takesPart() || blank()) {
      return;
    }
    elapsedTicks++;
    silence.tick();
    if (leadership != null) {
      if (repairUnreported && leadership.serving()) {
        repairUnreported = false;
        leadership.wantAllCopies();
      }
      leadership.tick(quiesced ? tick / QUIESCED_SLOWDOWN : tick);
      heldByAll = leadership.heldByAll();
      if (!leadership.hasMajority()) {
        CoverageMark.OWNER_LOST_MAJORITY.reached();
        stepDown();
      }
    } else if (phase == Phase.PRE_CANDIDATE) {
      if (elapsedTicks % (elapsedTicks < ELECTION_TICKS ? 1 : 4) == 0) {
        election.requestVotes(true);
      }
    } else if (elapsedTicks >= timeoutTicks + extraTimeoutTicks()) {
      preVote();
    }
    if (tick % 8 == 0) {
      trim(Math.max(heldByAll, log.commit() - policy.keptEntries()));
    }
  }

  /** Sends what has gathered since the last call. */
  public void flush() {
    if (leadership != null) {
      leadership.flush();
    }
  }

  /** The disk has synced everything up to this sequence. */
  public void onSynced(long sequence) {
    durableSequence = sequence;
    hardState.onSynced(sequence);
    durableIndex = Math.max(durableIndex, log.baseIndex());
    while (durableIndex < log.lastIndex() && log.get(durableIndex + 1).sequence() <= sequence) {
      durableIndex++;
    }
    if (leadership != null) {
      leadership.onDurable(durableIndex);
    } else if (phase != Phase.FOLLOWER) {
      countVotes();
    } else if (leader != 0
        && !installing()
        && acked < Math.min(awaitedIndex, Math.min(verified, durableIndex))) {
      acknowledge(0);
    }
  }

  /** A connection to this node broke, so it has probably died. */
  public void onPeerLost(long node) {
    if (leadership != null) {
      leadership.onPeerLost(node);
    } else if (node == leader && !installing() && host.payloadStatus() == PayloadStatus.COMPLETE) {
      preVote();
    } else if (node == leader && !installing()) {
      // A follower that has the payloads goes first, and can serve workers at once.
      lostLeader = node;
      follow(0);
      timeoutTicks = 2;
    }
  }

  /** Any message but an {@link Append}. */
  public void step(long from, RaftMessage message) {
    if (installing()) {
      return;
    } else if (message instanceof RaftMessage.RollbackCheck step) {
      guard.step(from, step, leadership);
      takesPart();
    } else if (!takesPart() || !guard.admits(message.term(), message instanceof Heartbeat)) {
      guard.turnAway(from);
    } else if (message instanceof VoteRequest request && request.pre()) {
      onPreVote(from, request);
    } else if (message instanceof VoteReply reply && reply.pre() && reply.granted()) {
      if (phase == Phase.PRE_CANDIDATE && reply.term() == term() + 1) {
        election.countPreVote(from);
        countVotes();
      }
    } else if (!inTerm(from, message.term(), message instanceof Heartbeat)) {
      return;
    } else if (message instanceof VoteRequest request) {
      election.onVoteRequest(from, request, this::awaitCandidate);
    } else if (message instanceof VoteReply reply && reply.granted()) {
      election.count(from, reply);
      countVotes();
    } else if (message instanceof Heartbeat heartbeat) {
      heldByAll = heartbeat.heldByAll();
      leaderQuiesced = heartbeat.quiesced();
      leaderWantsFetch = heartbeat.fetchNow();
      log.commitThrough(Math.min(heartbeat.commit(), verified), host::apply);
      acknowledge(heartbeat.round());
    } else if (message instanceof RaftMessage.TimeoutNow && eligible() && leader == from) {
      CoverageMark.OWNERSHIP_TRANSFERRED.reached();
      campaign();
      // No rival splits this vote, so standing again early would only discard votes on their way.
      timeoutTicks += ELECTION_TICKS;
    } else if (message instanceof Ack ack && leadership != null) {
      leadership.onAck(from, ack);
    } else if (message instanceof Reject reject && leadership != null) {
      leadership.onReject(from, reject);
    }
  }

  /**
   * Follows an append.
   *
   * @param terms the term of each entry
   * @param write writes the entry at that place in {@code terms}, or gives null if there is no room
   */
  public void onAppend(long from, Append append, long[] terms, IntFunction<@Nullable E> write) {
    if (!inTerm(from, append.term(), true)) {
      return;
    }
    if (!log.has(append.prevIndex(), append.prevTerm())) {
      long resumeAfter = append.prevIndex() > log.lastIndex() ? log.lastIndex() : log.commit();
      hardState.send(from, new Reject(term(), append.attempt(), resumeAfter));
      return;
    }
    long index = append.prevIndex();
    for (int i = 0; i < terms.length; i++, index++) {
      if (!log.has(index + 1, terms[i])) {
        E entry = write.apply(i);
        if (entry == null) {
          break;
        }
        if (index < log.lastIndex()) {
          CoverageMark.LOG_TRUNCATED.reached();
          log.truncateAfter(index, host::abandon);
          durableIndex = Math.min(durableIndex, index);
        }
        log.append(entry);
        // One by one, so that the host sees what each takes before it writes the next.
        log.commitThrough(Math.min(append.commit(), index + 1), host::apply);
      }
    }
    verified = Math.max(verified, index);
    awaitedIndex = append.awaited() ? index : awaitedIndex;
    log.commitThrough(Math.min(append.commit(), verified), host::apply);
    onSynced(durableSequence);
  }

  // Replacing the state.

  /** Whether a leader's state at this position is of use. If it isn't, the leader is told so. */
  public boolean wantsState(long from, long leaderTerm, Position at) {
    if (!inTerm(from, leaderTerm, true)) {
      return false;
    }
    if (log.has(at.index(), at.term())) {
      verified = Math.max(verified, at.index());
      acknowledge(0);
      return false;
    }
    return true;
  }

  /** Starts over from a new state, and waits for {@link #onCheckpointed}. */
  public void install(Position at, Membership members) {
    endLeadership();
    syncState.install(at, members);
    hardState.catchUpUnsaved(at.term());
    forgetProgress();
  }

  /** Becomes blank. The term and vote stay, in case this node joins the group again. */
  public void discard() {
    endLeadership();
    syncState.discard();
    forgetProgress();
  }

  /** Applies the whole log, committed or not. Only for salvaging a group that has no majority. */
  public void applyEverything() {
    log.commitThrough(log.lastIndex(), host::apply);
  }

  /** A checkpoint has made fetched payloads, or an installed state, durable. */
  public void onSavedOutsideLog() {
    // The disk's sequence must rise before anyone relies on this, or a rollback would go unnoticed.
    hardState.save(term(), hardState.votedFor());
  }

  /** The installed state is durable. */
  public void onCheckpointed() {
    syncState.onCheckpointed();
    onSavedOutsideLog();
    if (leader != 0) {
      acknowledge(0);
    } else {
      timeoutTicks = policy.rank() == 0 ? 0 : 4 * ELECTION_TICKS + random.nextInt(ELECTION_TICKS);
    }
  }

  private void endLeadership() {
    if (phase != Phase.FOLLOWER) {
      stepDown();
    }
  }

  private void forgetProgress() {
    durableIndex = log.commit();
    verified = log.commit();
    acked = 0;
    heldByAll = 0;
    guard.onStateReplaced();
  }

  /** The bytes of the entries up to {@code index} can no longer be read. */
  public void onEntriesLost(long index) {
    if (index <= log.commit()) {
      trim(index);
      return;
    }
    guard.onUnreadable(index);
    if (leadership != null) {
      // Others may have a good copy. If none has, the entry was never committed.
      stepDown();
      // This log is the longest and would win again, so wait out every follower's timeout.
      timeoutTicks += 8 * ELECTION_TICKS;
    }
  }

  /** An entry can commit before it is durable here, and is tracked until it is. */
  private void trim(long index) {
    log.trimThrough(Math.min(index, durableIndex));
  }

  /** Stops leading, and leaves the next election to others for a while. */
  public void stepDown() {
    follow(0);
    timeoutTicks += 2 * ELECTION_TICKS;
  }

  // Terms and elections.

  /** Acts on what comparing has shown so far, and says whether this replica may vote and count. */
  private boolean takesPart() {
    long leastTerm = guard.settle(leader() != 0);
    if (leastTerm > term()) {
      enterTerm(leastTerm, 0);
      follow(0);
    } else if (guard.trust() == Trust.DIVERGED
        || (phase != Phase.FOLLOWER && wait.isAbove(log.lastPosition()))) {
      follow(0);
    }
    return guard.trust() == Trust.FULL;
  }

  /** Adopts a newer term, and says whether the message belongs to the present one. */
  private boolean inTerm(long from, long messageTerm, boolean fromLeader) {
    if (installing() || !guard.admits(messageTerm, fromLeader)) {
      return false;
    }
    if (messageTerm < term()) {
      if (fromLeader) {
        hardState.send(from, new Reject(term(), -1, 0));
      }
      return false;
    }
    if (messageTerm > term()) {
      enterTerm(messageTerm, 0);
      if (phase != Phase.FOLLOWER || leader != 0) {
        follow(0);
      }
    }
    if (fromLeader) {
      Invariant.check(phase != Phase.LEADER, "two leaders in one term");
      if (leader != from) {
        // A leader that was given up for lost and is back has shown how late it can be.
        silence.onHeard(from == lostLeader ? ELECTION_TICKS : 0);
        follow(from);
        lostLeader = 0;
        lostElections = 0;
      } else {
        silence.onHeard(leaderQuiesced ? 0 : elapsedTicks);
      }
      elapsedTicks = 0;
    }
    return true;
  }

  private void enterTerm(long newTerm, long vote) {
    verified = log.commit();
    acked = 0;
    hardState.save(newTerm, vote);
  }

  private void follow(long newLeader) {
    election.end();
    enterFollowerPhase(newLeader);
  }

  private void enterFollowerPhase(long newLeader) {
    Leadership<E> ended = leadership;
    leadership = null;
    phase = Phase.FOLLOWER;
    leader = newLeader;
    leaderQuiesced = false;
    elapsedTicks = 0;
    timeoutTicks = ELECTION_TICKS + Math.max(0, policy.rank() - 1);
    if (ended != null) {
      ended.end();
    }
  }

  private int extraTimeoutTicks() {
    return leader == 0 || leaderQuiesced ? 0 : silence.extraTicks();
  }

  private boolean eligible() {
    return !blank()
        && log.members().voters().contains(self)
        && policy.fitToLead()
        && !wait.isAbove(log.lastPosition());
  }

  /** The winner's first heartbeat takes a round trip from now, and its own sync. */
  private void awaitCandidate() {
    follow(leader);
    timeoutTicks += ELECTION_TICKS;
  }

  private void preVote() {
    lostLeader = leader == 0 ? lostLeader : leader;
    if (eligible()) {
      enterFollowerPhase(0);
      phase = Phase.PRE_CANDIDATE;
      election.beginPreVote();
      countVotes();
    } else {
      follow(0);
    }
  }

  private void campaign() {
    follow(0);
    phase = Phase.CANDIDATE;
    // A round takes two syncs, so it must be given longer each time in case the disks are slow.
    timeoutTicks = random.nextInt(4, ELECTION_TICKS) << Math.min(lostElections++, 4);
    enterTerm(term() + 1, self);
    election.stand();
  }

  private void onPreVote(long from, VoteRequest request) {
    boolean sticksToLeader =
        phase == Phase.LEADER
            || (leader() != 0 && elapsedTicks < STICKY_LEADER_TICKS + extraTimeoutTicks());
    boolean justStood = phase == Phase.PRE_CANDIDATE && elapsedTicks < STICKY_LEADER_TICKS;
    election.onPreVote(from, request, sticksToLeader, justStood);
    boolean missesLeader = leader != 0 || lostLeader != 0;
    if (missesLeader && !sticksToLeader && phase != Phase.CANDIDATE && election.isBehind(request)) {
      // The sender can't win. But it has lost the leader too, so its asking is as good as its
      // pre-vote.
      if (phase == Phase.FOLLOWER) {
        preVote();
      }
      if (phase == Phase.PRE_CANDIDATE) {
        election.countPreVote(from);
        countVotes();
      }
    }
  }

  private void countVotes() {
    if (election.won()) {
      guard.checkTakesPart();
      election.end();
      phase = Phase.LEADER;
      leader = self;
      lostElections = 0;
      leadership = new Leadership<>(self, term(), log, host, policy, limits);
      leadership.start(election.votes(), lostLeader);
      lostLeader = 0;
    } else if (phase == Phase.PRE_CANDIDATE && election.wonPreVote()) {
      campaign();
    }
  }

  private void acknowledge(long round) {
    guard.checkTakesPart();
    acked = Math.min(verified, durableIndex);
    PayloadStatus payloads = repairUnreported ? PayloadStatus.REPAIRING : host.payloadStatus();
    repairUnreported = false;
    hardState.send(leader, new Ack(term(), round, acked, payloads, log.commit()));
  }
}
