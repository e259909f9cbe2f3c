package org.evbuf.client.core.routing;

import java.util.LinkedHashMap;
import java.util.Map;
import org.evbuf.protocol.Placement;
import org.evbuf.protocol.RunRecord;

/** Which group holds each event of one run. That never changes once the run is open. */
public record RunPlacement(RunRecord run, Placement placement, int[] groups) {
  public int groupOf(long event) {
    return groups[placement.slotOf(event)];
  }

  /** The groups with a share of the span, each with its first event there. */
  public Map<Integer, Long> sharesOf(long firstEvent, long lastEvent) {
    long firstRange = placement.rangeOf(firstEvent);
    long furtherRanges = placement.rangeOf(lastEvent) - firstRange;
    // Two rounds' worth of ranges contain a whole round, which visits every group.
    long twoRounds = 2L * groups.length;
    long steps = Long.compareUnsigned(furtherRanges, twoRounds) < 0 ? furtherRanges : twoRounds;
    Map<Integer, Long> shares = new LinkedHashMap<>();
    shares.put(groupOf(firstEvent), firstEvent);
    for (long step = 1; step <= steps; step++) {
      long range = firstRange + step;
      shares.putIfAbsent(groups[placement.slotOfRange(range)], range * placement.rangeWidth());
    }
    return shares;
  }
}
