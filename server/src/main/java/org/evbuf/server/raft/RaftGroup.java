package org.evbuf.server.raft;

import java.util.List;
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
import org.jspecify.annotations.Nullable;

/**
 * One replica's part in Raft: its changes of phase. {@link Leadership} does the leading, {@link
 * LogFollower} the following, {@link Election} the voting, and {@link ElectionTimeout} and {@link
 * VoteSaving} its timing. {@link HardState} keeps the term and vote, {@link SyncState} replaces the
 * state, and {@link RollbackGuard} guards against rolled-back disks. Messages, ticks and finished
 * syncs go in, and effects come out through the {@link RaftHost}.
 */
public final class RaftGroup<E extends LogEntry> {

  /**
   * A quiesced group acts on one tick in this many, which slows its heartbeats and timeouts alike.
   */
  private static final int QUIESCED_SLOWDOWN = 4;

  private final long self;
  private final RaftHost<E> host;
  private final RaftPolicy policy;
  private final ByteLimits limits;
  private final RaftLog<E> log;
  private final HardState hardState;
  private final SyncState<E> syncState;
  private final LogFollower<E> follower;
  private final RestartWait wait;
  private final RollbackGuard guard;
  private final VoteSaving saving;
  private final Election election;
  private final ElectionTimeout timeout;
  private Phase phase = Phase.FOLLOWER;
  private @Nullable Leadership<E> leadership;
  private long durableSequence;
  private long leader;

  /** The leader that fell silent, until another is heard or elected. */
  private long lostLeader;

  private long heldByAll;
  private boolean leaderQuiesced;
  private CopyDemand leadersDemand = CopyDemand.LATE;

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

    log = replayed.log();
    hardState = new HardState(host, replayed.term, replayed.votedFor);
    syncState = new SyncState<>(log, host);
    follower = new LogFollower<>(log, host, hardState);
    wait = new RestartWait(self, replayed.term, log.lastIndex(), restart, random);
    saving = new VoteSaving(log, hardState, policy);
    election = new Election(self, log, hardState, syncState, wait, saving);
    guard =
        new RollbackGuard(
            self, log, hardState, syncState, wait, follower::durableIndex, host, restart, random);

    timeout = new ElectionTimeout(policy, random);
    if (wait.over()) {
      timeout.awaitPreferredLeadersStart();
    }
  }

  public RaftState state() {
    return syncState.state(term(), hardState.votedFor(), limits.trailEntries());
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
    return timeout.elapsedTicks();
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

  public CopyDemand copyDemand() {
    if (leadership != null) {
      return leadership.wantsAllCopies() ? CopyDemand.URGENT : CopyDemand.DUE;
    }
    return leader == 0 ? CopyDemand.DUE : leadersDemand;
  }

  public boolean installing() {
    return syncState.installing();
  }

  /** Whether its messages wait for the disk, as the acknowledgement of a new state does. */
  public boolean holdsMessagesBack() {
    return !hardState.durable();
  }

  // Inputs.

  /** All of a node's groups get the same {@code tick} number, so their heartbeats share packets. */
  public void tick(long tick) {
    follower.noteRepair();
    boolean quiesced = leadership != null ? leadership.quiesced() : leaderQuiesced;
    if (installing() || (quiesced && tick % QUIESCED_SLOWDOWN != 0)) {
      return;
    }
    guard.tick(leader() != 0);
    if (!takesPart() || blank()) {
      return;
    }
    saving.tick();
    if (leader != 0 || !saving.underWay()) {
      timeout.tick();
    }

    if (leadership != null) {
      if (leadership.serving() && follower.takeUnreportedRepair()) {
        leadership.wantAllCopies();
      }
      leadership.tick(quiesced ? tick / QUIESCED_SLOWDOWN : tick);
      heldByAll = leadership.heldByAll();
      if (!leadership.hasMajority()) {
        CoverageMark.OWNER_LOST_MAJORITY.reached();
        stepDown();
      } else if (guard.contested()) {
        stepDown();
      }
    } else if (phase == Phase.PRE_CANDIDATE) {
      if (timeout.preVoteDue()) {
        election.requestVotes(true);
      }
    } else if (timeout.expired(leaderActive()) || hasNobodyToWaitFor()) {
      preVote();
    } else if (leaderActive() && tick % Leadership.HEARTBEAT_TICKS == 0) {
      // In the packet of this node's own heartbeats, which halves the packets between neighbours.
      acknowledge();
    }
    if (tick % 8 == 0) {
      long index = Math.max(heldByAll, log.commit() - policy.keptEntries());
      follower.trim(leadership == null ? index : leadership.trimmable(index));
      log.forgetDigestsBefore(heldByAll);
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
    follower.onSynced(sequence);
    if (leadership != null) {
      leadership.onDurable(follower.durableIndex());
    } else if (phase != Phase.FOLLOWER) {
      countVotes();
    } else if (leader != 0 && !installing() && follower.owesAck()) {
      acknowledge();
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
      timeout.shortenTo(2);
    }
  }

  /** Any message but an {@link Append}. */
  public void step(long from, RaftMessage message) {
    if (installing()) {
      return;
    } else if (message instanceof RaftMessage.RollbackCheck step) {
      guard.step(from, step, leadership);
      takesPart();
    } else if (!takesPart() || !guard.admits()) {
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
      leadersDemand = heartbeat.copies();
      follower.onHeartbeat(heartbeat);
      if (heartbeat.awaited() || blank()) {
        acknowledge();
      }
    } else if (message instanceof RaftMessage.TimeoutNow && eligible() && leader == from) {
      CoverageMark.OWNERSHIP_TRANSFERRED.reached();
      campaign();
      // No rival splits this vote, so standing again early would only discard votes on their way.
      timeout.extend(1);
    } else if (message instanceof Ack ack && leadership != null) {
      leadership.onAck(from, ack);
    } else if (message instanceof Reject reject && leadership != null) {
      leadership.onReject(from, reject);
    } else if (message instanceof RaftMessage.Disown disown
        && !blank()
        && !log.lacks(disown.index(), disown.digest())) {
      diverge(from);
    }
  }

  /**
   * Follows an append.
   *
   * @param digests that of each entry
   * @param write writes the entry at that place in {@code digests}, or gives null if there is no
   *     room
   */
  public void onAppend(long from, Append append, long[] digests, IntFunction<@Nullable E> write) {
    if (!inTerm(from, append.term(), true)) {
      return;
    }
    if (follower.append(from, append, digests, write)) {
      onSynced(durableSequence);
    }
  }

  // Replacing the state.

  /** Whether a leader's state is of use. If it isn't, the leader is told so. */
  public boolean wantsState(long from, RaftState state) {
    if (!inTerm(from, state.term(), true)) {
      return false;
    } else if (follower.verify(state.index(), state.digest()) || state.index() <= log.commit()) {
      acknowledge();
      return false;
    } else if (guard.isLeftOutOf(state)) {
      diverge(from);
      return false;
    }
    guard.noteIfForgottenBy(state);
    return true;
  }

  /** The peer's history lacks something that is committed here. See {@link RollbackGuard}. */
  public void diverge(long peer) {
    guard.diverge(peer);
    follow(0);
  }

  /** Starts a generation's log, as {@link #install} does. */
  public void begin(Position at, Membership members) {
    install(RaftState.startingAt(at, members, new History(List.of(), log.history().forks())));
  }

  /** Starts over from a new state, and waits for {@link #onCheckpointed}. */
  public void install(RaftState state) {
    endLeadership();
    syncState.install(state);
    hardState.catchUpUnsaved(state.indexTerm());
    forgetProgress();
  }

  /** Becomes blank. The term and vote stay, in case this node joins the group again. */
  public void discard() {
    endLeadership();
    syncState.discard();
    forgetProgress();
  }

  /** No owner of an earlier generation is followed from now on, even after a restart. */
  public void enterGeneration(long generation) {
    if (generation > Generation.ofTerm(term())) {
      enterTerm(Generation.start(generation).term(), 0);
      follow(0);
    }
  }

  /** Applies the whole log, committed or not. Only for salvaging a group that has no majority. */
  public void applyEverything() {
    log.commitThrough(log.lastIndex(), host::apply);
  }

  /** This replica's log is durable up to here. */
  public long durableIndex() {
    return follower.durableIndex();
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
      acknowledge();
    } else {
      timeout.awaitPreferredLeader();
    }
  }

  private void endLeadership() {
    if (phase != Phase.FOLLOWER) {
      stepDown();
    }
  }

  private void forgetProgress() {
    follower.onStateReplaced();
    heldByAll = 0;
    guard.onStateReplaced();
  }

  /** The bytes of the entries up to {@code index} can no longer be read. */
  public void onEntriesLost(long index) {
    if (index <= log.commit()) {
      follower.trim(index);
      return;
    }
    guard.onUnreadable(index);
    if (leadership != null) {
      // Others may have a good copy. If none has, the entry was never committed.
      standAside();
    }
  }

  /** Leaves the group to one of these followers at once. Uncommitted entries may be lost. */
  public void resign(List<Long> successors) {
    if (leadership != null) {
      leadership.askToStand(successors);
      election.concedeTail();
      standAside();
    }
  }

  /** This log is the longest and would win again, so it waits out every follower's timeout. */
  private void standAside() {
    stepDown();
    timeout.extend(8);
  }

  /** Stops leading, and leaves the next election to others for a while. */
  public void stepDown() {
    follow(0);
    timeout.extend(2);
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
    if (installing() || !guard.admits()) {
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
      saving.end();
      // Even a leader gives way: a restored machine may have voted twice in this term.
      if (leader != from) {
        timeout.onNewLeader(from == lostLeader);
        follow(from);
        lostLeader = 0;
      } else {
        timeout.onLeaderHeard(leaderQuiesced);
      }
    }
    return true;
  }

  private void enterTerm(long newTerm, long vote) {
    follower.onNewTerm();
    hardState.save(newTerm, vote);
    saving.begin();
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
    timeout.restart();
    if (ended != null) {
      ended.end();
    }
  }

  private boolean leaderActive() {
    return leader != 0 && !leaderQuiesced;
  }

  private boolean eligible() {
    return !blank()
        && log.members().voters().contains(self)
        && policy.fitToLead(log.members().voters())
        && log.members().isQuorum(voter -> voter == self || !policy.getsNoEntries(voter))
        && !wait.isAbove(log.lastPosition())
        && !guard.contested();
  }

  /** The winner's first heartbeat takes a round trip from now, and its own sync. */
  private void awaitCandidate() {
    follow(leader);
    timeout.extend(1);
  }

  private boolean hasNobodyToWaitFor() {
    return phase == Phase.FOLLOWER
        && leader == 0
        && log.members().voters().size() == 1
        && eligible();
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
    timeout.onCampaign();
    enterTerm(term() + 1, self);
    election.stand();
  }

  private void onPreVote(long from, VoteRequest request) {
    if (saving.underWay()) {
      // The sender asks again.
      return;
    }
    boolean sticksToLeader =
        phase == Phase.LEADER || (leader() != 0 && timeout.recent(leaderActive()));
    boolean justStood = phase == Phase.PRE_CANDIDATE && timeout.recent(false);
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
      timeout.onWon();
      saving.end();
      leadership =
          new Leadership<>(self, term(), log, host, policy, limits, election.votes().keySet());
      leadership.start(election.votes(), lostLeader);
      lostLeader = 0;
    } else if (phase == Phase.PRE_CANDIDATE && election.wonPreVote()) {
      campaign();
    }
  }

  private void acknowledge() {
    guard.checkTakesPart();
    follower.acknowledge(leader);
  }

  /** Whether a rollback may have taken this entry's payloads from the majority that had them. */
  public boolean mayHaveForgotten(long index) {
    return wait.mayHaveForgotten(index);
  }
}
