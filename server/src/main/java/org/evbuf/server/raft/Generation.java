package org.evbuf.server.raft;

/**
 * How often a group has been salvaged or founded anew. It sits in the high bits of both terms and
 * indexes, so a salvaged log outranks all that came before, and a replica from before discards
 * itself on meeting it.
 */
public final class Generation {
  private static final int TERM_SHIFT = 32;
  private static final int INDEX_SHIFT = 48;

  private Generation() {}

  public static long ofTerm(long term) {
    return term >>> TERM_SHIFT;
  }

  public static long ofIndex(long index) {
    return index >>> INDEX_SHIFT;
  }

  public static boolean isStart(long index) {
    return index == start(ofIndex(index)).index();
  }

  /** Where a generation's log starts. Generation 0 is the group's founding. */
  public static RaftState.Position start(long generation) {
    return new RaftState.Position((generation << INDEX_SHIFT) + 1, generation << TERM_SHIFT);
  }
}
