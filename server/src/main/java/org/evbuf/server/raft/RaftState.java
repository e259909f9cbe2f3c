package org.evbuf.server.raft;

import java.util.List;
import org.evbuf.protocol.Membership;
import org.evbuf.protocol.wire.FormerComponents;

/**
 * A replica's durable Raft state as of its last applied entry, for a checkpoint.
 *
 * @param index 0 if the replica is blank: it keeps its term and vote, and nothing else
 * @param digest see {@link Digests}
 * @param trail the low bits of the digests of the entries just before it, for a later {@link
 *     RollCall}
 */
public record RaftState(
    long term,
    long votedFor,
    long index,
    long indexTerm,
    long digest,
    Membership members,
    History history,
    List<Integer> trail) {
  public static final RaftState BLANK = startingAt(Position.NONE, Membership.NONE, History.NONE);

  @FormerComponents(before = 14)
  public RaftState(
      long term,
      long votedFor,
      long index,
      long indexTerm,
      long digest,
      Membership members,
      History history) {
    this(term, votedFor, index, indexTerm, digest, members, history, List.of());
  }

  @FormerComponents(before = 12)
  public RaftState(
      long term, long votedFor, long index, long indexTerm, Membership members, Position unused) {
    this(
        term,
        votedFor,
        index,
        indexTerm,
        Digests.ofPosition(index, indexTerm),
        members,
        History.NONE);
  }

  /** That of a log which continues no other. */
  static RaftState startingAt(Position at, Membership members, History history) {
    long digest = Digests.ofPosition(at.index(), at.term());
    return new RaftState(at.term(), 0, at.index(), at.term(), digest, members, history);
  }

  public Position at() {
    return new Position(index, indexTerm);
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
