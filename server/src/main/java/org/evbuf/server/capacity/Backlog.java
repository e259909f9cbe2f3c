package org.evbuf.server.capacity;

import java.util.HashMap;
import java.util.Map;
import java.util.function.ObjIntConsumer;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.RunRecord;
import org.evbuf.server.metrics.LateReadouts;
import org.evbuf.server.store.Room;

/**
 * The room that late readouts' fragments will take here, and the most that quiet ones could hide. A
 * node sees only the puts for the groups that it owns, and holds as many for each further copy.
 */
final class Backlog {
  private final Map<Long, Room> held;
  private final Map<Long, Room> most;
  private final Map<Long, Integer> sharePercents = new HashMap<>();
  private final int copies;

  Backlog(LateReadouts readouts, ClusterMap map, long nowMs) {
    held = readouts.heldWithin(FillWarning.LOOK_AHEAD_MS, nowMs);
    most = readouts.mostHeld(FillWarning.LOOK_AHEAD_MS, nowMs);
    copies = map.shape().replicas();
    most.keySet().stream().flatMap(run -> map.run(run).stream()).toList().forEach(this::follow);
  }

  private void follow(RunRecord record) {
    if (record.state() == RunRecord.State.CLOSED) {
      held.remove(record.run());
      most.remove(record.run());
    } else if (record.settings().hasShare()) {
      sharePercents.put(record.run(), record.settings().maxFillPercent());
    }
  }

  /** Of the runs that readouts have lately put into, with each share's percentage. */
  void forEachRunWithShare(ObjIntConsumer<Long> action) {
    sharePercents.forEach(action::accept);
  }

  Room of(long run) {
    return held.getOrDefault(run, Room.NONE).times(copies);
  }

  Room mostOf(long run) {
    return most.getOrDefault(run, Room.NONE).times(copies);
  }

  int permilleOf(Room whole, ShareGauges shares) {
    return permille(held, whole, shares);
  }

  int mostPermilleOf(Room whole, ShareGauges shares) {
    return permille(most, whole, shares);
  }

  /** A run's own signal pauses its trigger at its share, so no more than that can be on its way. */
  private int permille(Map<Long, Room> byRun, Room whole, ShareGauges shares) {
    Room all = Room.NONE;
    for (Map.Entry<Long, Room> each : byRun.entrySet()) {
      all = all.plus(shares.withinShare(each.getKey(), each.getValue().times(copies)));
    }
    return (int) Math.min(1000, 1000 * all.partOf(whole));
  }
}
