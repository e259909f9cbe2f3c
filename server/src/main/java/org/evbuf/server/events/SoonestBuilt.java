package org.evbuf.server.events;

import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import org.evbuf.protocol.FragmentTable;

/** Chooses the half-built events that the last of the room is for. */
public final class SoonestBuilt {
  private static final int OLDEST_EVENTS = 4;

  private SoonestBuilt() {}

  /**
   * Those that these fragments complete, and the run's oldest, so that some are built however many
   * readouts they wait for.
   */
  public static LongSet of(EventMachine machine, long run, FragmentTable rows) {
    LongSet events = new LongOpenHashSet();
    Run found = machine.index.runs.active(run);
    if (found == null) {
      return events;
    }
    found.filling.leading(OLDEST_EVENTS, any -> true).forEach(old -> events.add(old.number));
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
