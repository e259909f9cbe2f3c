package org.evbuf.server.raft;

import org.evbuf.protocol.Membership;

/**
 * A replica's durable Raft state as of its last applied entry, for a checkpoint.
 *
 * @param index 0 if the replica is blank: it keeps its term and vote, and nothing else
 * @param filling where its state was installed, while it still lacks payloads
 */
public record RaftState(
    long term, long votedFor, long index, long indexTerm, Membership members, Position filling) {
  public static final RaftState BLANK = new RaftState(0, 0, 0, 0, Membership.NONE, Position.NONE);

  public RaftState asWhole() {
    return new RaftState(term, votedFor, index, indexTerm, members, Position.NONE);
  }

  /** A place in a log. A later one is more up to date (Raft 5.4.1). */
  public record Position(long index, long term) implements Comparable<Position> {
    public static final Position NONE = new Position(0, 0);

    @Override
    public int compareTo(Position other) {
      return term != other.term ? Long.compare(term, other.term) : Long.compare(index, other.index);
    }
  }
}
