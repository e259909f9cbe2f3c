package org.evbuf.server.metrics;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.evbuf.protocol.NodeReport;
import org.evbuf.protocol.RefusalCounts;
import org.evbuf.protocol.RefusalReport;

/** What the runs' summaries have gained lately, while this node owned the controller. */
public final class RecentRefusals {
  private record Gain(long atMs, long run, RefusalCounts counts) {}

  private final Deque<Gain> gains = new ArrayDeque<>();

  public void tick(long nowMs, Map<Long, RefusalCounts> gainedByRun) {
    gainedByRun.forEach((run, counts) -> gains.add(new Gain(nowMs, run, counts)));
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
