package org.evbuf.server.core;

import java.util.List;
import org.evbuf.protocol.wire.Codec;
import org.evbuf.protocol.wire.Tag;

/** The head of each record in the node's log. */
sealed interface LogRecord {
  Codec<LogRecord> CODEC = Codec.of(LogRecord.class);

  /**
   * A Raft entry. A put's values follow it.
   *
   * @param commit what the owner had committed when it wrote this, which lets a replay apply as it
   *     goes
   * @param content a membership, a command, or empty for an entry that does nothing
   */
  @Tag(1)
  record Entry(int group, long index, long term, long commit, boolean isMembership, byte[] content)
      implements LogRecord {}

  @Tag(2)
  record Vote(int group, long term, long votedFor) implements LogRecord {}

  @Tag(3)
  record Witnessed(List<Witnesses.Mark> marks) implements LogRecord {}
}
