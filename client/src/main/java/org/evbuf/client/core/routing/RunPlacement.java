package org.evbuf.client.core.routing;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.OptionalLong;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Placement;
import org.evbuf.protocol.RunRecord;
import org.evbuf.protocol.Tokens;

/**
 * Which groups may hold each event of one run. That never changes once the run is open.
 *
 * @param groups by slot, its home
 * @param standIns by slot, the group that may hold its ranges instead; the home, if there is none
 */
public record RunPlacement(
    RunRecord run, Placement placement, int[] groups, int[] standIns, long clusterId) {
  static RunPlacement of(ClusterMap map, RunRecord run) {
    int[] groups = map.groupListOf(run);
    return new RunPlacement(
        run, map.placementOf(run), groups, map.standInsOf(run), map.clusterId());
  }

  public int homeOf(long event) {
    return groups[placement.slotOf(event)];
  }

  /** The run must have judges. */
  int refereeOf(int slot) {
    return groups[run.judges().unpack(groups.length).referees()[slot]];
  }

  /** Of the event's two groups, the one that is not this. */
  public int otherOf(int group, long event) {
    int slot = placement.slotOf(event);
    return groups[slot] == group ? standIns[slot] : groups[slot];
  }

  /** The group that gave the token. If neither did, the home will say so. */
  public int groupOf(long event, long token) {
    int slot = placement.slotOf(event);
    return Tokens.groupOf(token, clusterId) == standIns[slot] ? standIns[slot] : groups[slot];
  }

  /** The groups that may have a share of the span, each with the first event that it may have. */
  public Map<Integer, Long> sharesOf(long firstEvent, long lastEvent) {
    Map<Integer, Long> shares = new LinkedHashMap<>();
    slotsOf(firstEvent, lastEvent)
        .forEach(
            (slot, event) -> {
              shares.putIfAbsent(groups[slot], event);
              shares.putIfAbsent(standIns[slot], event);
            });
    return shares;
  }

  /** The slots that have ranges in the span, each with its first event there, in that order. */
  Map<Integer, Long> slotsOf(long firstEvent, long lastEvent) {
    long firstRange = placement.rangeOf(firstEvent);
    long furtherRanges = placement.rangeOf(lastEvent) - firstRange;
    // Two rounds' worth of ranges contain a whole round, which visits every group.
    long twoRounds = 2L * groups.length;
    long steps = Long.compareUnsigned(furtherRanges, twoRounds) < 0 ? furtherRanges : twoRounds;
    Map<Integer, Long> slots = new LinkedHashMap<>();
    for (long step = 0; step <= steps; step++) {
      long range = firstRange + step;
      slots.putIfAbsent(
          placement.slotOfRange(range), step == 0 ? firstEvent : range * placement.rangeWidth());
    }
    return slots;
  }

  /**
   * Where the next range after this event's starts that the group may hold, if not past the last.
   */
  public OptionalLong nextRangeOf(int group, long event, long lastEvent) {
    long lastRange = placement.rangeOf(lastEvent);
    for (long range = placement.rangeOf(event); Long.compareUnsigned(range, lastRange) < 0; ) {
      int slot = placement.slotOfRange(++range);
      if (groups[slot] == group || standIns[slot] == group) {
        return OptionalLong.of(range * placement.rangeWidth());
      }
    }
    return OptionalLong.empty();
  }
}
