package org.evbuf.protocol;

import java.util.Optional;

/**
 * A gateway's word that a writer's connection has ended without a close, or else that the writer is
 * back. Stored: don't change its components.
 *
 * @param writer a random number that it chose
 * @param connection how many it has made, to any gateway
 */
public record WriterNews(
    long run, long writer, int connection, Optional<RunSummary.UnclosedWriter> ended) {
  public static final int MAX_PER_REPORT = 64;

  public WriterNews endedAs(RunSummary.UnclosedWriter shown) {
    return new WriterNews(run, writer, connection, Optional.of(shown));
  }

  /** Later news of a writer has a higher one, whichever gateway reports it first. */
  public long sequence() {
    return 2L * connection + (ended.isPresent() ? 1 : 0);
  }
}
