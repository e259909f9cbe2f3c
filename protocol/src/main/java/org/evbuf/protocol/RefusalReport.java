package org.evbuf.protocol;

import java.util.List;
import org.evbuf.protocol.wire.AtMost;

/**
 * The refusals that one client has handed to its callers since its last report. Stored: don't
 * change its components.
 *
 * @param sequence rises with each of the client's reports, so that a repeat counts once
 */
public record RefusalReport(
    long client, long sequence, @AtMost(RefusalReport.MAX_RUNS) List<OfRun> runs) {
  public static final int MAX_RUNS = 16;

  public RefusalReport {
    if (runs.size() > MAX_RUNS) {
      throw new IllegalArgumentException("a report covers at most " + MAX_RUNS + " runs");
    }
  }

  /** One run's counts. */
  public record OfRun(long run, RefusalCounts counts) {}
}
