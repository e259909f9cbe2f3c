package org.evbuf.protocol;

import java.util.List;

/**
 * How much of its {@link RunSettings#maxFillPercent share} an open run takes.
 *
 * @param busy whether its trigger should pause for that
 * @param fillPermille of the share, where that is fullest; new events are refused at 1,000
 */
public record ShareSignal(long run, boolean busy, int fillPermille) {
  public static List<Long> busyRuns(List<ShareSignal> shares) {
    return shares.isEmpty()
        ? List.of()
        : shares.stream().filter(ShareSignal::busy).map(ShareSignal::run).toList();
  }

  public boolean usedUp() {
    return fillPermille >= 1000;
  }
}
