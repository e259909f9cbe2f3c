package org.evbuf.server.events;

import java.util.List;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Placement;
import org.evbuf.protocol.RunRecord;
import org.evbuf.protocol.RunSettings;
import org.jspecify.annotations.Nullable;

/**
 * What one group knows of a run. It enters the group's own log, so applying never reads a cache.
 *
 * @param seat the group's place in the run's deck of {@code seats}
 */
public record RunTerms(
    long run,
    RunSettings settings,
    int seats,
    int seat,
    int revision,
    boolean closed,
    List<RunRecord.LeftOut> leftOut) {

  /** The run's terms for a group, if the run was dealt to it. */
  public static @Nullable RunTerms of(ClusterMap map, RunRecord record, int group) {
    int[] deck = map.deckOf(record);
    for (int seat = 0; seat < deck.length; seat++) {
      if (deck[seat] == group) {
        boolean closed = record.state() != RunRecord.State.OPEN;
        return new RunTerms(
            record.run(),
            record.settings(),
            deck.length,
            seat,
            record.revision(),
            closed,
            record.leftOut());
      }
    }
    return null;
  }

  public Placement placement() {
    return new Placement(run, settings.rangeWidth(), seats);
  }

  boolean leavesOut(int subdetector, long event) {
    for (RunRecord.LeftOut span : leftOut) {
      if (span.subdetector() == subdetector && span.covers(event)) {
        return true;
      }
    }
    return false;
  }
}
