package org.evbuf.simulator.check;

import java.util.Arrays;
import java.util.List;
import org.evbuf.protocol.Grant;
import org.evbuf.protocol.RunSettings;

/** Checks that a keep frees just what none of the event's streams needs. */
record PartialRules(RunSettings settings) {
  /** Whether the fragment may have been deleted with its event, or freed by a keep. */
  boolean mayBeGone(EventHistory event, int subdetector) {
    return event.mayBeDeleted() || mayBeFreed(event, subdetector);
  }

  private boolean mayBeFreed(EventHistory event, int subdetector) {
    return !settings.partialStreams().isEmpty()
        && event.mayBeKeptOnlyBy(token -> !need(Decisions.of(token).streams(), subdetector));
  }

  /** A salvage may apply a keep that is in doubt, which frees nothing. */
  void check(EventHistory event, Grant grant, boolean salvaged) {
    boolean mustFree =
        !salvaged
            && event.mayBeKeptOnlyBy(token -> Decisions.of(token).stream().equals(grant.stream()));
    for (int subdetector = 0; subdetector < grant.subdetectors(); subdetector++) {
      if (isFreed(grant, subdetector)) {
        event.require(
            mayBeFreed(event, subdetector) && !(mustFree && need(grant.streams(), subdetector)),
            "fragment %d was freed, though a stream needs it",
            subdetector);
      } else if (mustFree && !Lease.lacks(grant, subdetector) && grant.readsOut(subdetector)) {
        event.require(need(grant.streams(), subdetector), "fragment %d was not freed", subdetector);
      }
    }
  }

  static boolean isFreed(Grant grant, int subdetector) {
    return Arrays.stream(grant.freed()).anyMatch(each -> each == subdetector);
  }

  private boolean need(List<String> streams, int subdetector) {
    long without =
        settings.partialStreams().stream()
            .filter(each -> streams.contains(each.name()))
            .filter(each -> !each.needed(settings.subdetectors()).get(subdetector))
            .count();
    return streams.isEmpty() || without < streams.size();
  }
}
