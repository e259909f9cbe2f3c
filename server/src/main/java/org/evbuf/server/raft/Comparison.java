package org.evbuf.server.raft;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.evbuf.protocol.NodeReport.Trust;
import org.evbuf.server.raft.RaftMessage.Compare;
import org.evbuf.server.raft.RaftMessage.Summary;
import org.evbuf.server.raft.RaftState.Position;

/**
 * Compares a replica's log with its peers', and so decides whether it may take part in its group.
 * It may not during its {@link RestartWait}, nor once it has <em>diverged</em>: the group went on
 * with a rolled-back disk while this replica was away, and lacks entries that it has committed. A
 * diverged replica keeps what it has until an operator has chosen between the two histories.
 */
public final class Comparison {
  private static final int ASK_TICKS = 4;

  private final RaftLog<?> log;
  private final HardState hardState;
  private final RaftHost<?> host;
  private final RandomGenerator random;
  private final RestartWait wait;
  private final SyncState<?> syncState;
  private final LongSupplier durableIndex;

  /** Tells answers to this replica from those to an earlier run of its process. */
  private final long nonce;

  private final Set<Long> divergedPeers = new HashSet<>();
  private boolean diverged;
  private long agreedTerm;
  private long agreedMembersIndex;
  private int ticks;

  Comparison(
      RaftLog<?> log,
      HardState hardState,
      SyncState<?> syncState,
      RestartWait wait,
      LongSupplier durableIndex,
      RaftHost<?> host,
      RandomGenerator random) {
    this.log = log;
    this.hardState = hardState;
    this.syncState = syncState;
    this.wait = wait;
    this.durableIndex = durableIndex;
    this.host = host;
    this.random = random;
    nonce = random.nextLong() | 1;
  }

  public Trust trust() {
    return diverged ? Trust.DIVERGED : wait.waiting() ? Trust.WAITING : Trust.FULL;
  }

  /** Whether the peer has said that it has diverged. */
  public boolean diverged(long peer) {
    return divergedPeers.contains(peer);
  }

  /** Whether a log that has committed the membership at this index holds all that this one has. */
  public boolean agreesThrough(long membersIndex) {
    return !diverged && membersIndex <= Math.max(agreedMembersIndex, log.commit());
  }

  /** Asks for a peer's summary. */
  public void ask(long peer) {
    host.send(peer, new Compare(hardState.term(), nonce, wait.waiting()));
  }

  /** Whether a message may be acted on. A leader of another era is compared with first. */
  boolean admits(long term, boolean fromLeader) {
    return trust() == Trust.FULL
        && (!fromLeader
            || term < hardState.term()
            || term <= agreedTerm
            || Forks.sameEra(term, log.termAt(log.commit())));
  }

  /**
   * Asks the sender of a message that wasn't admitted for its summary. A blank replica has no timer
   * that would.
   */
  void turnAway(long from) {
    if (diverged) {
      host.send(from, summary(0, false));
    } else {
      ask(from);
      if (syncState.blank()) {
        askWitnesses();
      }
    }
  }

  void tick() {
    if (ticks++ % ASK_TICKS == 0) {
      askWitnesses();
    }
  }

  private void askWitnesses() {
    if (trust() == Trust.WAITING) {
      wait.witnesses(summary(0, false)).forEach(this::ask);
    }
  }

  /**
   * Reports only what is durable. The asker votes for no log behind it, and after a crash here no
   * log might reach an entry that was never synced.
   */
  Summary summary(long askersNonce, boolean owner) {
    Position held = log.positionAt(Math.max(durableIndex.getAsLong(), log.baseIndex()));
    return new Summary(
        hardState.term(),
        askersNonce,
        trust(),
        owner ? log.lastIndex() : 0,
        wait.atLeastFloor(held),
        log.members(),
        log.committedMembers(),
        log.forks().list(),
        owner ? log.uncommittedForks() : List.of());
  }

  void hear(long from, Summary summary) {
    if (summary.trust() == Trust.DIVERGED) {
      divergedPeers.add(from);
    } else if (summary.nonce() == nonce) {
      divergedPeers.remove(from);
      check(from, summary);
    }
    if (summary.nonce() == nonce) {
      wait.hear(from, summary);
    }
  }

  private void check(long from, Summary summary) {
    // Of uncommitted entries, only those of a current leader must come after all committed ones.
    boolean leads = summary.owner() && summary.term() >= hardState.term();
    if (diverged) {
      return;
    } else if (leftOut(summary.forks()) || (leads && leftOut(summary.uncommittedForks()))) {
      diverged = true;
      host.onDiverged(from);
      return;
    }
    agreedMembersIndex = Math.max(agreedMembersIndex, summary.committedMembers().index());
    if (leads) {
      agreedTerm = summary.term();
      summary.forks().forEach(log.forks()::add);
    }
  }

  private boolean leftOut(List<Forks.Fork> forks) {
    Position committed = log.positionAt(log.commit());
    return forks.stream().anyMatch(fork -> fork.leftOut(committed));
  }

  /**
   * Ends the restart wait if it is answered or overdue.
   *
   * @return the least term that the replica may now be in
   */
  long settle(boolean hasLeader) {
    if (diverged || (wait.waiting() && !wait.endIfAnswered(summary(0, false)) && !overdue())) {
      return 0;
    }
    long term = Math.max(hardState.term(), wait.highestTerm());
    if (overdue() && !hasLeader && (wait.waiting() || wait.isAbove(log.lastPosition()))) {
      wait.drop();
      if (wait.isVoterIn(log.members())) {
        host.onWaitGivenUp();
        // An absent voter may have used the next few terms, for other entries.
        return Forks.termOfLaterEra(term, random);
      }
    }
    return term;
  }

  private boolean overdue() {
    return host.restartWaitIsOver();
  }

  /** The replica has a new state, or none. */
  void onStateReplaced() {
    diverged = false;
    divergedPeers.clear();
  }
}
