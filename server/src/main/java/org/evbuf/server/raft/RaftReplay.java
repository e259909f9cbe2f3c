package org.evbuf.server.raft;

import java.util.function.Consumer;
import org.evbuf.server.support.Invariant;

/** A replica's Raft state while it is rebuilt from a checkpoint and the log after it. */
public final class RaftReplay<E extends LogEntry> {
  private final RaftLog<E> log = new RaftLog<>();

  long term;
  long votedFor;

  public RaftReplay(RaftState state) {
    term = state.term();
    votedFor = state.votedFor();

    log.reset(state);
  }

  public RaftLog<E> log() {
    return log;
  }

  /** Before format 12, a checkpoint listed these apart from its replicas. */
  public void fork(Forks.Fork fork) {
    log.remember(fork);
  }

  public void vote(long term, long votedFor) {
    this.term = term;
    this.votedFor = votedFor;
  }

  /** An entry replaces any that were written before it from its index on. */
  public void entry(long index, E entry, long commit, Consumer<E> apply, Consumer<E> abandon) {
    Invariant.check(index <= log.lastIndex() + 1, "a gap in the replayed log");
    if (index <= log.lastIndex()) {
      log.truncateAfter(index - 1, abandon);
    }
    log.append(entry);
    log.commitThrough(Math.min(commit, index), apply);
  }
}
