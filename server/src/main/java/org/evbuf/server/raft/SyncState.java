package org.evbuf.server.raft;

import org.evbuf.protocol.Membership;
import org.evbuf.server.raft.RaftState.Position;

/**
 * How much of its group's state a replica holds, and so what its word is worth.
 *
 * <pre>
 * any -> installing -> holding      any -> blank
 * </pre>
 *
 * <p>A <em>blank</em> replica has no state, and only waits for one. An <em>installing</em> one has
 * a new state in memory, and ignores everything until that is in a checkpoint.
 */
final class SyncState<E extends LogEntry> {
  private final RaftLog<E> log;
  private final RaftHost<E> host;

  private boolean installing;

  SyncState(RaftLog<E> log, RaftHost<E> host) {
    this.log = log;
    this.host = host;
  }

  boolean blank() {
    return log.lastIndex() == 0;
  }

  boolean installing() {
    return installing;
  }

  RaftState state(long term, long votedFor) {
    long index = log.commit();
    return new RaftState(
        term, votedFor, index, log.termAt(index), log.committedMembers(), Position.NONE);
  }

  void install(Position at, Membership members) {
    restartLog(at, members);
    installing = true;
  }

  void onCheckpointed() {
    installing = false;
  }

  void discard() {
    restartLog(Position.NONE, Membership.NONE);
  }

  private void restartLog(Position at, Membership members) {
    log.truncateAfter(log.commit(), host::abandon);
    log.reset(at.index(), at.term(), members);
  }

  /**
   * A discarded replica has forgotten entries, so it may not vote. One that never held the state
   * has forgotten nothing, so it may.
   */
  boolean mayVote() {
    return !blank() || !host.everHeld();
  }
}
