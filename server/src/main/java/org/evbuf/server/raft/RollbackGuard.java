package org.evbuf.server.raft;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.evbuf.protocol.NodeReport.Trust;
import org.evbuf.server.raft.RaftMessage.Compare;
import org.evbuf.server.raft.RaftMessage.CompareVia;
import org.evbuf.server.raft.RaftMessage.Kinship;
import org.evbuf.server.raft.RaftMessage.Summary;
import org.evbuf.server.raft.RaftMessage.SummaryVia;
import org.evbuf.server.raft.RaftState.Position;
import org.evbuf.server.support.Cadence;
import org.evbuf.server.support.Invariant;
import org.evbuf.server.support.Ticks;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a rolled-back disk, its own or a peer's, from costing a replica's group an entry. It
 * compares logs with the peers, and so decides whether the replica may take part. It may not during
 * its {@link RestartWait}, nor once it has <em>diverged</em>: the group went on with a rolled-back
 * disk while this replica was away, and lacks entries that it has committed. A diverged replica
 * keeps what it has until an operator has chosen between the two histories. server/rollback.md has
 * the argument.
 */
public final class RollbackGuard {

  /** A blank replica stops asking once its group has not needed it for this long. */
  private static final int UNWANTED_TICKS = 2 * Ticks.PER_SECOND;

  /** A diverged replica that has been silent for this long has been stopped. */
  private static final int CONTESTED_TICKS = 2 * Ticks.PER_SECOND;

  private final long self;
  private final RaftLog<?> log;
  private final HardState hardState;
  private final RaftHost<?> host;
  private final RestartHost restart;
  private final RestartWait wait;
  private final SyncState<?> syncState;
  private final LongSupplier durableIndex;

  /** Tells answers to this replica from those to an earlier run of its process. */
  private final long nonce;

  private final Set<Long> divergedPeers = new HashSet<>();
  private final Cadence asking = new Cadence(Cadence.RESEND_MS);
  private boolean diverged;
  private long agreedMembersIndex;

  private int contestedTicks;
  private long comparedTerm;
  private int ticksUnwanted = UNWANTED_TICKS;

  /** Where the committed log ended when a peer last could not tell whether it has all of that. */
  private long forgottenCommit;

  /** An uncommitted entry that can no longer be read. */
  private Position unreadable = Position.NONE;

  RollbackGuard(
      long self,
      RaftLog<?> log,
      HardState hardState,
      SyncState<?> syncState,
      RestartWait wait,
      LongSupplier durableIndex,
      RaftHost<?> host,
      RestartHost restart,
      RandomGenerator random) {
    this.self = self;
    this.log = log;
    this.hardState = hardState;
    this.syncState = syncState;
    this.wait = wait;
    this.durableIndex = durableIndex;
    this.host = host;
    this.restart = restart;
    nonce = random.nextLong() | 1;
  }

  public Trust trust() {
    return diverged ? Trust.DIVERGED : wait.waiting() ? Trust.WAITING : Trust.FULL;
  }

  /** Whether the peer has said that it has diverged. */
  public boolean diverged(long peer) {
    return divergedPeers.contains(peer);
  }

  /**
   * Whether a running peer has committed entries that this log lacks. No answer from this log can
   * be trusted then, so it must not lead until an operator has chosen.
   */
  boolean contested() {
    return contestedTicks > 0;
  }

  /** Whether the owner of this term, or of a later one, was seen to have all that this one has. */
  public boolean agreesWithOwnerOf(long term) {
    return !diverged && term <= comparedTerm;
  }

  /** Whether a log that has committed the membership at this index holds all that this one has. */
  public boolean agreesThrough(long membersIndex) {
    return !diverged
        && membersIndex <= Math.max(agreedMembersIndex, log.committedMembers().index());
  }

  /** Whether its group can no longer tell if this log is a part of its own. */
  public boolean forgotten() {
    return forgottenCommit == log.commit();
  }

  /** Asks for a peer's summary. */
  public void ask(long peer) {
    host.send(peer, question());
  }

  /** Whether it holds, synced or not, all that it may have forgotten. */
  public boolean waitOver() {
    return wait.over() && !diverged;
  }

  /** The witnesses for which it holds its group up. */
  public List<Long> awaited() {
    return wait.over() || diverged ? List.of() : wait.awaited(summary());
  }

  /** Stops waiting for a witness, on an operator's order. */
  public void giveUpOn(long witness) {
    wait.giveUpOn(witness);
  }

  private Compare question() {
    return new Compare(hardState.term(), nonce, wait.waiting(), log.tipOf(self));
  }

  /** Whether a message may be acted on. */
  boolean admits() {
    ticksUnwanted = 0;
    return trust() == Trust.FULL;
  }

  /** Whether a leader's state, which is ahead of this log, lacks any of what is committed here. */
  boolean isLeftOutOf(RaftState state) {
    return Generation.ofIndex(state.index()) == Generation.ofIndex(log.commit())
        && state.history().leftOut(self, log.tipOf(self));
  }

  void noteIfForgottenBy(RaftState state) {
    if (state.history().forgot(self, log.tipOf(self))) {
      forgottenCommit = log.commit();
    }
  }

  void diverge(long peer) {
    diverged = true;
    restart.onDiverged(peer);
  }

  /** Asks the sender of a message that wasn't admitted for its summary. */
  void turnAway(long from) {
    ticksUnwanted = 0;
    host.send(from, diverged ? summary() : question());
  }

  void tick(boolean hasLeader) {
    ticksUnwanted = Math.min(ticksUnwanted + 1, UNWANTED_TICKS);
    contestedTicks = Math.max(contestedTicks - 1, 0);
    if (diverged && asking.takeTick()) {
      restart.mapsMembers().votersWithout(self).forEach(this::turnAway);
    }
    if (wait.over() || diverged || (syncState.blank() && ticksUnwanted == UNWANTED_TICKS)) {
      return;
    }
    wait.tick(hasLeader);
    if (asking.takeTick()) {
      askAll(wait.membersToAsk(summary()));
    }
  }

  /**
   * A witness behind a cut link is asked through the others as well. They may never have restarted,
   * and then only this replica's vote keeps them from outvoting it.
   */
  private void askAll(Set<Long> witnesses) {
    for (long witness : witnesses) {
      ask(witness);
      if (!wait.inTouchWith(witness) && !restart.gone(witness)) {
        witnesses.stream()
            .filter(wait::inTouchWith)
            .forEach(relay -> host.send(relay, new CompareVia(self, witness, question())));
      }
    }
  }

  void step(long from, RaftMessage.RollbackCheck message, @Nullable Leadership<?> leadership) {
    if (message instanceof Compare compare) {
      host.send(from, answer(from, compare, leadership));
      ticksUnwanted = compare.restarted() ? 0 : ticksUnwanted;
      if (wait.awaitsFirstAnswerOf(from)) {
        // It has just come up, so a restart of all needn't wait for the next round of asking.
        ask(from);
      }
    } else if (message instanceof Summary summary) {
      hear(from, summary, true);
    } else if (message instanceof CompareVia via && via.witness() == self) {
      Summary summary = answer(via.asker(), via.compare(), leadership);
      host.send(from, new SummaryVia(via.asker(), self, summary));
    } else if (message instanceof CompareVia via) {
      host.send(via.witness(), via);
    } else if (message instanceof SummaryVia via && via.asker() == self) {
      hear(via.witness(), via.summary(), false);
    } else if (message instanceof SummaryVia via) {
      host.send(via.asker(), via);
    }
  }

  private Summary answer(long asker, Compare compare, @Nullable Leadership<?> leadership) {
    if (leadership != null && compare.restarted()) {
      leadership.onRestarted(asker);
    }
    // Of uncommitted entries, only those of a current leader must come after all committed ones.
    boolean leads = leadership != null && hardState.term() >= compare.term();
    return summary(compare.nonce(), leadership != null, kinship(asker, compare.tip(), leads));
  }

  private Kinship kinship(long peer, History.Tip tip, boolean leads) {
    long index = tip.at().index();
    if (index == 0) {
      return Kinship.CONTINUES;
    } else if (Generation.ofIndex(index) != Generation.ofIndex(log.commit())
        || (index > log.commit() && !leads)) {
      return Kinship.UNKNOWN;
    } else if (log.leftOut(peer, tip)) {
      return Kinship.LEFT_OUT;
    }
    return log.forgot(peer, tip) ? Kinship.FORGOTTEN : Kinship.CONTINUES;
  }

  private Summary summary() {
    return summary(0, false, Kinship.UNKNOWN);
  }

  private Summary summary(long askersNonce, boolean owner, Kinship kinship) {
    return new Summary(
        hardState.term(),
        askersNonce,
        trust(),
        !syncState.mayVote(),
        owner ? log.lastIndex() : 0,
        held(),
        log.members(),
        log.committedMembers(),
        restart.mapsMembers().index(),
        log.tipOf(self),
        kinship);
  }

  /**
   * Only what this replica could hand on, even after a crash. The asker votes for no log behind it,
   * and none might reach an entry that was never synced or can't be read.
   */
  private Position held() {
    long index = Math.max(durableIndex.getAsLong(), log.baseIndex());
    boolean damaged =
        unreadable.index() > log.commit() && log.hasTermAt(unreadable.index(), unreadable.term());
    return log.positionAt(damaged ? Math.min(index, log.commit()) : index);
  }

  /** The bytes of this uncommitted entry can no longer be read. */
  void onUnreadable(long index) {
    unreadable = log.positionAt(index);
  }

  private void hear(long from, Summary summary, boolean direct) {
    if (restart.declaredLost(from)) {
      // A member that doesn't know yet has passed it on.
      return;
    } else if (summary.trust() == Trust.DIVERGED) {
      divergedPeers.add(from);
      if (Generation.ofTerm(summary.term()) == Generation.ofTerm(hardState.term())) {
        contestedTicks = CONTESTED_TICKS;
      }
    } else if (summary.nonce() == nonce) {
      divergedPeers.remove(from);
      check(from, summary);
    }
    if (summary.nonce() == nonce) {
      wait.hear(from, summary, direct);
    }
  }

  /** Of two histories, the one that has a leader goes on, or else the one that would win a vote. */
  private void check(long from, Summary summary) {
    if (diverged || syncState.blank()) {
      return;
    } else if (summary.kinship() == Kinship.LEFT_OUT
        || kinship(from, summary.tip(), false) == Kinship.LEFT_OUT) {
      if (summary.owner() || summary.tip().at().compareTo(log.positionAt(log.commit())) >= 0) {
        diverge(from);
      }
    } else if (summary.kinship() != Kinship.UNKNOWN) {
      forgottenCommit = summary.kinship() == Kinship.FORGOTTEN ? log.commit() : forgottenCommit;
      agreedMembersIndex = Math.max(agreedMembersIndex, summary.committedMembers().index());
      comparedTerm = Math.max(comparedTerm, summary.owner() ? summary.term() : 0);
    }
  }

  /** Acts on what has been heard, and returns the least term that the replica may now be in. */
  long settle(boolean hasLeader) {
    return diverged || wait.over() ? 0 : wait.settle(summary(), log.lastPosition(), hasLeader);
  }

  /** Stops the node if the replica is about to acknowledge or lead when it may not. */
  void checkTakesPart() {
    Invariant.check(!wait.waiting(), "rollback 2: a replica takes part during its restart wait");
    Invariant.check(!diverged, "rollback 7: a diverged replica takes part");
  }

  /** The replica has a new state, or none. */
  void onStateReplaced() {
    diverged = false;
    forgottenCommit = 0;
    divergedPeers.clear();
    contestedTicks = 0;
  }
}
