package org.evbuf.server.raft;

import org.evbuf.protocol.Membership;
import org.evbuf.server.raft.RaftState.Position;

/**
 * How much of its group's state a replica holds, and so what its word is worth. The paper knows
 * only whole replicas.
 *
 * <pre>
 * any -> installing -> filling -> whole      installing -> whole      any -> blank
 * </pre>
 *
 * <p>A <em>blank</em> replica has no state, and only waits for one. An <em>installing</em> one has
 * a new state in memory, and ignores everything until that is in a checkpoint. A <em>filling</em>
 * one follows the log but lacks payloads, so it can't lead and its acknowledgements don't count.
 */
final class Holding<E extends LogEntry> {
  private final RaftLog<E> log;
  private final RaftHost<E> host;
  private Position filling;
  private boolean installing;

  Holding(RaftLog<E> log, RaftHost<E> host, Position filling) {
    this.log = log;
    this.host = host;
    this.filling = filling;
  }

  boolean blank() {
    return log.lastIndex() == 0;
  }

  boolean installing() {
    return installing;
  }

  boolean whole() {
    return !blank() && filling.index() == 0;
  }

  /** Where the state was installed, while it still lacks payloads. */
  Position filling() {
    return filling;
  }

  RaftState state(long term, long votedFor) {
    long index = log.commit();
    return new RaftState(term, votedFor, index, log.termAt(index), log.committedMembers(), filling);
  }

  void install(Position at, Membership members, boolean lacksPayloads) {
    restartLog(at, members);
    filling = lacksPayloads ? at : Position.NONE;
    installing = true;
  }

  void onCheckpointed(boolean whole) {
    installing = false;
    filling = whole ? Position.NONE : filling;
  }

  void discard() {
    restartLog(Position.NONE, Membership.NONE);
    filling = Position.NONE;
  }

  private void restartLog(Position at, Membership members) {
    log.truncateAfter(log.commit(), host::abandon);
    log.reset(at.index(), at.term(), members);
  }

  /**
   * A discarded replica has forgotten entries. A founder that never got the state has an honest,
   * empty log.
   */
  boolean mayVote() {
    return !blank() || !host.everHeld();
  }

  /**
   * Where the log ends, for elections. A filling replica's ends where its state was installed:
   * nothing later was committed on its word, and a longer log must not block every candidate.
   */
  Position votingPosition() {
    return filling.index() != 0
        ? filling
        : new Position(log.lastIndex(), log.termAt(log.lastIndex()));
  }
}
