package org.evbuf.bench.share;

import java.util.Locale;

/**
 * How far one share has come, given once a second.
 *
 * @param draining whether the workload's time is up
 * @param triggered events, of all shares
 * @param finished events that this share deleted or archived
 * @param longestPutMs the longest wait among the puts answered in the last second
 */
public record Progress(
    int second,
    boolean draining,
    long triggered,
    long finished,
    long refusedPuts,
    long staleActions,
    double longestPutMs) {

  /** With another share's counts added. */
  public Progress plus(Progress other) {
    return new Progress(
        second,
        draining,
        triggered,
        finished + other.finished,
        refusedPuts + other.refusedPuts,
        staleActions + other.staleActions,
        Math.max(longestPutMs, other.longestPutMs));
  }

  public Progress withLongestPutMs(double ms) {
    return new Progress(second, draining, triggered, finished, refusedPuts, staleActions, ms);
  }

  /** One line for a terminal. */
  public String line() {
    return String.format(
        Locale.ROOT,
        "%4d s  triggered %,10d  finished %,10d  slowest put %,7.1f ms  refused %,d  stale %,d%s",
        second,
        triggered,
        finished,
        longestPutMs,
        refusedPuts,
        staleActions,
        draining ? "  draining" : "");
  }
}
