package org.evbuf.server.raft;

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

  RaftState state(long term, long votedFor, int trailEntries) {
    long index = log.commit();
    return new RaftState(
        term,
        votedFor,
        index,
        log.termAt(index),
        log.digestAt(index),
        log.committedMembers(),
        log.history(),
        log.trail(index - 1, trailEntries));
  }

  void install(RaftState state) {
    restartLog(state);
    installing = true;
  }

  void onCheckpointed() {
    installing = false;
  }

  void discard() {
    restartLog(RaftState.BLANK);
  }

  private void restartLog(RaftState state) {
    log.truncateAfter(log.commit(), host::abandon);
    log.reset(state);
  }

  /**
   * A discarded replica has forgotten entries, so it may not vote. One that never held the state
   * has forgotten nothing, so it may.
   */
  boolean mayVote() {
    return !blank() || !host.everHeld();
  }
}
