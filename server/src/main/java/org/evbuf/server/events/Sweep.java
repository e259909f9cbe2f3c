package org.evbuf.server.events;

import java.util.function.LongPredicate;

/**
 * Walks over a replica's payloads in key order, a little at a time, while the replica goes on
 * changing.
 */
public final class Sweep {
  private final EventIndex index;
  private long run;
  private long event;
  private int subdetector;
  private boolean done;

  Sweep(EventIndex index) {
    this.index = index;
  }

  public boolean done() {
    return done;
  }

  /** The next payloads whose position is wanted. There may be none in this step, and more later. */
  public FragmentSet step(LongPredicate wanted, int maxEvents, int maxBytes) {
    FragmentSet found = new FragmentSet(index.payloads);
    int visited = 0;
    if (index.payloads.ended()) {
      done = true;
      return found;
    }
    for (Run each : index.runs.from(run)) {
      if (each.number != run) {
        run = each.number;
        event = 0;
        subdetector = 0;
      }
      for (Event held : each.events.held(event, -1)) {
        subdetector = held.number == event ? subdetector : 0;
        event = held.number;
        if (++visited > maxEvents) {
          return found;
        }
        for (; subdetector < held.subdetectors; subdetector++) {
          if (held.stores(subdetector)
              && wanted.test(held.position(subdetector))
              && !found.add(held, subdetector, maxBytes)) {
            return found;
          }
        }
      }
    }
    done = true;
    return found;
  }
}
