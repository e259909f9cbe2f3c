package org.evbuf.server.events;

import java.util.Comparator;
import java.util.List;
import org.evbuf.protocol.Stages;
import org.evbuf.server.support.CoverageMark;
import org.evbuf.server.support.Invariant;

/**
 * Discards a closed run. One entry ends its filtering for good. Its ready events may be most of the
 * index, so whoever owns the group then lets them go in short steps. They go as deleted events do,
 * through the retry window, and so never come back.
 */
final class Discards {
  private Discards() {}

  /** A run that has retired meanwhile has nothing to discard. */
  static void begin(EventIndex index, long number) {
    Run run = index.runs.active(number);
    if (run == null) {
      return;
    }
    Invariant.check(run.config().closed(), "a discard of a run that isn't closed");
    index.snapshot.touch(run);
    run.onChange();
    run.discarding = true;
    // Each replica has its own order of leases, and the order of deletes is part of the state.
    List<Event> leased =
        index.leased.all().stream()
            .sorted(Comparator.comparingLong(event -> event.number))
            .toList();
    for (Event event : leased) {
      if (event.run.equals(run) && event.isWithFilter()) {
        CoverageMark.CLAIM_DISCARDED.reached();
        discard(index, event);
      }
    }
  }

  static void apply(EventIndex index, Command.DiscardSpan span) {
    Run run = index.runs.active(span.run());
    if (run == null) {
      return;
    }
    for (Event event : run.events.held(span.firstEvent(), span.lastEvent()).stream().toList()) {
      if (event.waitsForFilter()) {
        discard(index, event);
      }
    }
    run.nextToDiscard = span.lastEvent() + 1;
  }

  /**
   * For the owner: adds the run's next step if it has one, and returns the most that it changes.
   */
  static int addDue(Run run, int stepEvents, List<Command> commands) {
    if (!run.discarding || run.ledger().ready() == 0) {
      return 0;
    }
    long first = run.nextToDiscard;
    commands.add(new Command.DiscardSpan(run.number, first, run.endOfStep(first, -1, stepEvents)));
    return Math.min(stepEvents, run.events.heldCount());
  }

  private static void discard(EventIndex index, Event event) {
    index.snapshot.touch(event);
    Claims.endClaim(event);
    if (event.isSpared()) {
      index.moveOn(event, Stages.ARCHIVE);
    } else {
      event.run.discarded++;
      index.blocks.onGoing(event, BlockTally.Fate.DISCARDED);
      index.delete(event);
    }
  }
}
