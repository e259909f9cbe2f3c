package org.evbuf.server.events;

import java.util.List;
import org.evbuf.protocol.Incomplete;
import org.evbuf.server.support.CoverageMark;

/**
 * When half-built events fill the buffer, marks the oldest quarter incomplete for workers to take.
 */
final class LastResort {
  private final EventIndex index;

  LastResort(EventIndex index) {
    this.index = index;
  }

  /** The time is on the clock of {@link Event#sinceMs}. */
  void addDue(long nowMs, long stuckMs, List<Command> commands) {
    for (Run run : index.active) {
      makeSpace(run, nowMs, stuckMs, commands);
    }
  }

  private static void makeSpace(Run run, long nowMs, long stuckMs, List<Command> commands) {
    int afterMs = run.config().settings().fullAfterMs();
    if (stuckMs >= afterMs) {
      List<Event> old =
          run.filling.leading(run.filling.size / 4 + 1, event -> nowMs - event.sinceMs >= afterMs);
      if (!old.isEmpty()) {
        CoverageMark.MARKED_FOR_SPACE.reached();
        commands.add(
            new Command.MarkOldest(run.number, old.get(old.size() - 1).order, Incomplete.SPACE));
      }
    }
  }
}
