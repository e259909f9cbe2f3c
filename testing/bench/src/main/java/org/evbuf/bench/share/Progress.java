package org.evbuf.bench.share;

import java.util.List;
import java.util.Locale;
import org.evbuf.bench.record.SavedSamples;

/**
 * How far one share has come, given once a second.
 *
 * @param draining whether the workload's time is up
 * @param saved by run; empty before the start
 * @param triggered events, of all shares
 * @param finished events that this share deleted or archived
 * @param longestPutMs the longest wait among the puts answered in the last second
 */
public record Progress(
    int second,
    boolean draining,
    List<SavedSamples> saved,
    long triggered,
    long finished,
    long refusedPuts,
    long unknownPuts,
    long staleActions,
    double longestPutMs) {
  static final Progress NOT_STARTED = new Progress(0, false, List.of(), 0, 0, 0, 0, 0, 0);

  /** With another share's counts added. */
  public Progress plus(Progress other) {
    return new Progress(
        second,
        draining,
        SavedSamples.andByRun(saved, other.saved),
        triggered,
        finished + other.finished,
        refusedPuts + other.refusedPuts,
        unknownPuts + other.unknownPuts,
        staleActions + other.staleActions,
        Math.max(longestPutMs, other.longestPutMs));
  }

  public Progress withLongestPutMs(double ms) {
    return new Progress(
        second, draining, saved, triggered, finished, refusedPuts, unknownPuts, staleActions, ms);
  }

  /** The events that have had all their puts saved. A large run's figure is from a sample. */
  public long whole() {
    return saved.stream().mapToLong(SavedSamples::events).sum();
  }

  /** One line for a terminal. */
  public String line() {
    return String.format(
        Locale.ROOT,
        "%4d s  whole %,9d of %,9d  finished %,9d  slowest put %,7.1f ms"
            + "  refused %,d  in doubt %,d  stale %,d%s",
        second,
        whole(),
        triggered,
        finished,
        longestPutMs,
        refusedPuts,
        unknownPuts,
        staleActions,
        draining ? "  draining" : "");
  }
}
