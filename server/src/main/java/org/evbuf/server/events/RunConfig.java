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
 * @param slot the group's place in the run's group list of {@code slots}
 */
public record RunConfig(
    long run,
    RunSettings settings,
    int slots,
    int slot,
    int revision,
    boolean closed,
    List<RunRecord.LeftOut> leftOut) {

  /** The run's config for a group, or null if the group isn't in the run's list. */
  public static @Nullable RunConfig of(ClusterMap map, RunRecord record, int group) {
    int[] groupList = map.groupListOf(record);
    for (int slot = 0; slot < groupList.length; slot++) {
      if (groupList[slot] == group) {
        boolean closed = record.state() != RunRecord.State.OPEN;
        return new RunConfig(
            record.run(),
            record.settings(),
            groupList.length,
            slot,
            record.revision(),
            closed,
            record.leftOut());
      }
    }
    return null;
  }

  public RunConfig withLeftOut(List<RunRecord.LeftOut> spans) {
    return new RunConfig(run, settings, slots, slot, revision, closed, spans);
  }

  public Placement placement() {
    return new Placement(run, settings.rangeWidth(), slots);
  }
}
