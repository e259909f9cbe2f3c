package org.evbuf.server.raft;

import org.evbuf.protocol.Membership;

/**
 * A replica's durable Raft state as of its last applied entry, for a checkpoint.
 *
 * @param index 0 if the replica is blank: it keeps its term and vote, and nothing else
 * @param unused kept for the sake of the stored layout
 */
public record RaftState(
    long term, long votedFor, long index, long indexTerm, Membership members, Position unused) {
  public static final RaftState BLANK = new RaftState(0, 0, 0, 0, Membership.NONE, Position.NONE);

  /** A place in a log. A later one is more up to date (Raft 5.4.1). */
  public record Position(long index, long term) implements Comparable<Position> {
    public static final Position NONE = new Position(0, 0);

    @Override
    public int compareTo(Position other) {
      return term != other.term ? Long.compare(term, other.term) : Long.compare(index, other.index);
    }
  }
}
