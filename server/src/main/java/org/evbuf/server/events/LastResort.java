package org.evbuf.server.events;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.evbuf.protocol.Incomplete;
import org.evbuf.server.support.CoverageMark;

/**
 * When half-built events fill the buffer, marks a run's oldest quarter incomplete for workers to
 * take. That is due once, for all of the run's {@code fullAfterMs}, a replica's node has been full
 * and the run's filters have had none of the events that began before then. While they get those,
 * late readouts may be catching up, in whichever group. Younger ones show only that the readouts
 * have gone on, in groups that have room. Times are on the clock of {@link Event#sinceMs}.
 */
public final class LastResort {
  /** What the owner's node knows of the filters, beyond this group. */
  public interface Filters {
    /** Whether the run's filters have had no event for so long that is now at least this old. */
    boolean starved(long run, int forMs, long leastAgeMs);
  }

  /** By run, how many events of its quarter are left for further steps. */
  private final Map<Long, Integer> unmarked = new HashMap<>();

  LastResort() {}

  /** Adds the run's next step if one is due, and returns how many events that marks. */
  int addDue(
      Run run, long nowMs, long stuckMs, Filters filters, int stepEvents, List<Command> commands) {
    int afterMs = run.config().settings().fullAfterMs();
    Integer left = unmarked.isEmpty() ? null : unmarked.remove(run.number);
    if (left == null && (stuckMs < afterMs || !starved(run, nowMs, afterMs, stuckMs, filters))) {
      return 0;
    }
    int wanted = left != null ? left : run.filling.size / 4 + 1;
    List<Event> old =
        run.filling.leading(
            Math.min(wanted, stepEvents), event -> nowMs - event.sinceMs >= afterMs);
    if (!old.isEmpty()) {
      CoverageMark.MARKED_FOR_SPACE.reached();
      commands.add(
          new Command.MarkOldest(run.number, old.get(old.size() - 1).order, Incomplete.SPACE));
    }
    if (old.size() == stepEvents && wanted > stepEvents) {
      unmarked.put(run.number, wanted - stepEvents);
    }
    return old.size();
  }

  private static boolean starved(Run run, long nowMs, int afterMs, long stuckMs, Filters filters) {
    run.noteWaiting(nowMs);
    return run.filling.size > 0
        && run.ready.size == 0
        && nowMs - run.offeredMs >= afterMs
        && filters.starved(run.number, afterMs, leastAgeMs(stuckMs, afterMs));
  }

  /** Log time stands still between owners, so an event may be older than it seems. */
  static long leastAgeMs(long stuckMs, int afterMs) {
    return stuckMs - afterMs / 4;
  }
}
