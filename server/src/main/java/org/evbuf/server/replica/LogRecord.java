package org.evbuf.server.replica;

import java.util.List;
import org.evbuf.protocol.wire.Codec;
import org.evbuf.protocol.wire.Tag;
import org.evbuf.server.peer.RollbackDetector;

/** The head of each record in the node's log. */
public sealed interface LogRecord {
  Codec<LogRecord> CODEC = Codec.of(LogRecord.class);

  /** A Raft entry, with or without its values. */
  sealed interface AnyEntry extends LogRecord {
    int group();

    long index();

    long term();

    long commit();

    boolean isMembership();

    byte[] content();
  }

  /**
   * A Raft entry. A put's values follow it.
   *
   * @param commit what the owner had committed when it wrote this, which lets a replay apply as it
   *     goes
   * @param content a membership, a command, or empty for an entry that does nothing
   */
  @Tag(1)
  record Entry(int group, long index, long term, long commit, boolean isMembership, byte[] content)
      implements AnyEntry {}

  /**
   * A committed entry without its values. It proves its own commit, so a replay applies it at once.
   */
  @Tag(4)
  record BareEntry(int group, long index, long term, byte[] content) implements AnyEntry {
    @Override
    public long commit() {
      return index;
    }

    @Override
    public boolean isMembership() {
      return false;
    }
  }

  @Tag(2)
  record Vote(int group, long term, long votedFor) implements LogRecord {}

  @Tag(3)
  record PeerSequences(List<RollbackDetector.PeerSequence> sequences) implements LogRecord {}
}
