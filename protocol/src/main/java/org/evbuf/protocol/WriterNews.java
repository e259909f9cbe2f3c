package org.evbuf.protocol;

import java.util.Optional;
import org.evbuf.protocol.RunSummary.UnclosedWriter;
import org.evbuf.protocol.wire.FormerComponents;

/**
 * A gateway's word that a writer is connected, has closed, or has gone without a close.
 *
 * @param writer a random number that it chose
 * @param connection how many it has made, to any gateway
 * @param unclosed what the summary shows if it never closes; empty once it has
 * @param connected whether more news of this connection will follow
 */
public record WriterNews(
    long run, long writer, int connection, Optional<UnclosedWriter> unclosed, boolean connected) {
  public static final int MAX_PER_REPORT = 64;

  /** A gateway repeats this often that a writer is connected. */
  public static final int REPEAT_MS = 3000;

  @FormerComponents(before = 12)
  WriterNews(long run, long writer, int connection, Optional<UnclosedWriter> ended) {
    this(run, writer, connection, ended, ended.isEmpty());
  }

  public static WriterNews closed(long run, long writer, int connection) {
    return new WriterNews(run, writer, connection, Optional.empty(), false);
  }

  public WriterNews connectedAs(UnclosedWriter shown) {
    return new WriterNews(run, writer, connection, Optional.of(shown), true);
  }

  public WriterNews endedAs(UnclosedWriter shown) {
    return new WriterNews(run, writer, connection, Optional.of(shown), false);
  }

  /** Later news of a writer has no lower one, whichever gateway reports it first. */
  public long sequence() {
    return 2L * connection + (connected ? 0 : 1);
  }
}
