package org.evbuf.server.replica;

import java.util.List;
import org.evbuf.protocol.wire.Codec;
import org.evbuf.protocol.wire.FormerComponents;
import org.evbuf.protocol.wire.Tag;
import org.evbuf.server.peer.RollbackDetector;
import org.evbuf.server.raft.Digests;

/** The head of each record in the node's log. */
public sealed interface LogRecord {
  Codec<LogRecord> CODEC = Codec.ofUnit(LogRecord.class);

  /** What an entry's content is. An empty command does nothing. */
  enum Kind {
    COMMAND,
    MEMBERSHIP,
    ROLL_CALL
  }

  /** A Raft entry, with or without its values. */
  sealed interface AnyEntry extends LogRecord {
    int group();

    long index();

    long term();

    long commit();

    /** See {@link Digests}. */
    long digest();

    Kind kind();

    default boolean isMembership() {
      return kind() == Kind.MEMBERSHIP;
    }

    byte[] content();
  }

  /**
   * A Raft entry. A put's values follow it.
   *
   * @param commit what the owner had committed when it wrote this, which lets a replay apply as it
   *     goes
   */
  @Tag(1)
  record Entry(
      int group, long index, long term, long commit, long digest, Kind kind, byte[] content)
      implements AnyEntry {
    @FormerComponents(before = 12)
    public Entry(
        int group, long index, long term, long commit, boolean isMembership, byte[] content) {
      this(
          group,
          index,
          term,
          commit,
          Digests.ofPosition(index, term),
          isMembership ? Kind.MEMBERSHIP : Kind.COMMAND,
          content);
    }
  }

  /**
   * A committed entry without its values. It proves its own commit, so a replay applies it at once.
   */
  @Tag(4)
  record BareEntry(int group, long index, long term, long digest, byte[] content)
      implements AnyEntry {
    @FormerComponents(before = 12)
    public BareEntry(int group, long index, long term, byte[] content) {
      this(group, index, term, Digests.ofPosition(index, term), content);
    }

    @Override
    public long commit() {
      return index;
    }

    @Override
    public Kind kind() {
      return Kind.COMMAND;
    }
  }

  @Tag(2)
  record Vote(int group, long term, long votedFor) implements LogRecord {}

  @Tag(3)
  record PeerSequences(List<RollbackDetector.PeerSequence> sequences) implements LogRecord {}
}
