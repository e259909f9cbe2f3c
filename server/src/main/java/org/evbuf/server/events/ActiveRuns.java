package org.evbuf.server.events;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A group's runs that are not retired. Every open run is among them, though most may have no event
 * here, so what each tick does goes only through those that are in use.
 */
final class ActiveRuns {
  private final List<Run> all = new ArrayList<>();
  private @Nullable List<Run> inUse;

  /** Of the others, which can't change unnoticed. It is current while {@link #inUse} is. */
  private Footprint idle = Footprint.NONE;

  /** Likewise current, and of all the runs. */
  private int mostFilterStages;

  void add(Run run) {
    all.add(run);
    onChange();
  }

  void remove(Run run) {
    all.remove(run);
    onChange();
  }

  /** Call it when a run gets its first event, loses its last, or has new settings. */
  void onChange() {
    inUse = null;
  }

  List<Run> all() {
    return all;
  }

  /** At least those that have events, or work that is left from them. */
  List<Run> inUse() {
    if (inUse == null) {
      inUse = new ArrayList<>();
      idle = Footprint.NONE;
      mostFilterStages = 1;
      for (Run run : all) {
        mostFilterStages = Math.max(mostFilterStages, run.stages().filters());
        if (isIdle(run)) {
          idle = idle.plus(Footprint.of(run));
        } else {
          inUse.add(run);
        }
      }
    }
    return inUse;
  }

  /** Of the events and what is remembered of them, without the runs themselves. */
  Footprint footprint() {
    List<Run> runs = inUse();
    Footprint total = idle;
    for (Run run : runs) {
      total = total.plus(Footprint.of(run));
    }
    return total;
  }

  int mostFilterStages() {
    var unused = inUse();
    return mostFilterStages;
  }

  private static boolean isIdle(Run run) {
    return run.events.isEmpty() && !RetryWindow.mayMerge(run);
  }
}
