package org.evbuf.server.capacity;

import java.util.Map;
import org.evbuf.server.metrics.LateReadouts;
import org.evbuf.server.store.Room;

/**
 * The room that late readouts' fragments will take here, and the most that any lag could bring. A
 * node sees only the puts for the groups that it owns, and holds as many for each further copy.
 */
final class Backlog {
  private final Map<Long, Room> held;
  private final Map<Long, Room> most;
  private final int copies;

  Backlog(LateReadouts readouts, int copies) {
    held = readouts.heldWithin(FillWarning.LOOK_AHEAD_MS);
    most = readouts.mostHeld();
    this.copies = copies;
  }

  Room of(long run) {
    return held.getOrDefault(run, Room.NONE).times(copies);
  }

  Room mostOf(long run) {
    return most.getOrDefault(run, Room.NONE).times(copies);
  }

  int permilleOf(Room whole) {
    return permille(held, whole);
  }

  int mostPermilleOf(Room whole) {
    return permille(most, whole);
  }

  private int permille(Map<Long, Room> byRun, Room whole) {
    Room all = byRun.values().stream().reduce(Room.NONE, Room::plus);
    return (int) Math.min(1000, 1000 * copies * all.partOf(whole));
  }
}
