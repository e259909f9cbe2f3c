package org.evbuf.server.events;

import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import org.evbuf.protocol.FragmentTable;
import org.evbuf.protocol.Fragments;

/** Chooses the half-built events that the last of the room is for. */
public final class SoonestBuilt {
  private static final int MAX_OLDEST_EVENTS = 1024;

  private SoonestBuilt() {}

  /**
   * Those that these fragments complete, and the run's oldest, so that some are built however many
   * readouts they wait for. Of those it takes what half the group's room could complete, if all
   * their fragments were like these, and at least one.
   */
  public static LongSet of(EventMachine machine, long run, Fragments fragments, long roomBytes) {
    FragmentTable rows = fragments.rows();
    LongSet events = new LongOpenHashSet();
    Run found = machine.index.runs.active(run);
    if (found == null) {
      return events;
    }
    long fragmentBytes =
        (long) FragmentTable.ROW_BYTES
            + fragments.values().readableBytes() / Math.max(1, rows.count());
    long fitting = roomBytes / 2 / (fragmentBytes * found.subdetectors());
    int oldest = (int) Math.max(1, Math.min(fitting, MAX_OLDEST_EVENTS));
    found.filling.leading(oldest, any -> true).forEach(old -> events.add(old.number));
    Long2IntOpenHashMap brought = new Long2IntOpenHashMap();
    for (int row = 0; row < rows.count(); row++) {
      brought.addTo(rows.event(row), 1);
    }
    for (Long2IntMap.Entry each : brought.long2IntEntrySet()) {
      Event event = found.events.get(each.getLongKey());
      if (event != null && event.absent(false).length <= each.getIntValue()) {
        events.add(event.number);
      }
    }
    return events;
  }
}
