package org.evbuf.server.events;

import java.util.List;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.LeftOuts;
import org.evbuf.protocol.LoggedRun;
import org.evbuf.protocol.Placement;
import org.evbuf.protocol.RunRecord;
import org.evbuf.protocol.RunSettings;
import org.evbuf.protocol.wire.FormerComponents;
import org.evbuf.protocol.wire.Packed;
import org.jspecify.annotations.Nullable;

/**
 * What one group knows of a run. It enters the group's own log, so applying never reads a cache.
 *
 * @param slot the group's place in the run's group list of {@code slots}
 * @param leftOutInMap the run has leave-outs, but {@code leftOut} is empty. The owner reads them in
 *     the map, and marks events after a {@link LeftOutWait}. Only formats before 8 stored
 *     leave-outs, and those build an event at once
 */
public record RunConfig(
    long run,
    RunSettings settings,
    int slots,
    int slot,
    int revision,
    boolean closed,
    @Packed(LeftOuts.Form.class) List<RunRecord.LeftOut> leftOut,
    boolean leftOutInMap) {

  public RunConfig {
    leftOut = LeftOuts.of(leftOut);
  }

  @FormerComponents(before = 7)
  public RunConfig(
      long run,
      RunSettings settings,
      int slots,
      int slot,
      int revision,
      boolean closed,
      List<RunRecord.LeftOut> leftOut) {
    this(run, settings, slots, slot, revision, closed, leftOut, false);
  }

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

  public RunConfig withLeftOutInMap() {
    return new RunConfig(run, settings, slots, slot, revision, closed, List.of(), true);
  }

  /** What its leave-outs take, in the heap and in a checkpoint alike. */
  public int leftOutBytes() {
    return LeftOuts.of(leftOut).packedBytes();
  }

  LoggedRun loggedBy(int group, long heldEvents) {
    boolean leavesOut = leftOutInMap || !leftOut.isEmpty();
    return new LoggedRun(
        group, run, settings, slots, slot, revision, closed, leavesOut, heldEvents);
  }

  public Placement placement() {
    return new Placement(run, settings.rangeWidth(), slots);
  }
}
