package org.evbuf.server.metrics;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.evbuf.protocol.NodeReport;
import org.evbuf.protocol.RefusalCounts;
import org.evbuf.protocol.RefusalReport;

/** The unsaved puts of which clients have lately told this node. */
public final class RecentRefusals {
  private record Gain(long atMs, long run, RefusalCounts counts) {}

  private final Deque<Gain> gains = new ArrayDeque<>();

  /** Since the last tick. */
  private final NavigableMap<Long, RefusalCounts> gainedByRun = new TreeMap<>();

  public void add(RefusalReport.OfRun gain) {
    gainedByRun.merge(gain.run(), gain.counts(), RefusalCounts::plus);
    if (gainedByRun.size() > RefusalReport.MAX_RUNS) {
      gainedByRun.pollFirstEntry();
    }
  }

  public void tick(long nowMs) {
    gainedByRun.forEach((run, counts) -> gains.add(new Gain(nowMs, run, counts)));
    gainedByRun.clear();
    while (!gains.isEmpty() && nowMs - gains.element().atMs >= 1000L * NodeReport.Costs.LATELY_S) {
      gains.remove();
    }
  }

  /** The highest runs first. */
  public List<RefusalReport.OfRun> byRun() {
    NavigableMap<Long, RefusalCounts> sums = new TreeMap<>();
    gains.forEach(gain -> sums.merge(gain.run, gain.counts, RefusalCounts::plus));
    return sums.descendingMap().entrySet().stream()
        .limit(RefusalReport.MAX_RUNS)
        .map(sum -> new RefusalReport.OfRun(sum.getKey(), sum.getValue()))
        .toList();
  }
}
