package org.evbuf.server.events;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/**
 * The events of a group that have lately failed for the first time. They tell a broken farm from
 * deadly events: its filters fail on new events, and finish nothing that they claim from then on. A
 * sound farm with only deadly events left just fails on those again.
 *
 * <p>This is each replica's own knowledge, so the owner's verdict goes into the log with the claim.
 */
final class FirstFailures {
  private static final int REMEMBERED = 16;
  private static final int SHOW_A_BROKEN_FARM = 3;

  private record Failure(Command.Key key, long worker, long claimMoment) {}

  private final Deque<Failure> recent = new ArrayDeque<>();

  void add(Event event) {
    if (recent.size() == REMEMBERED) {
      recent.removeFirst();
    }
    recent.addLast(new Failure(event.key(), event.worker, event.claimMoment));
  }

  /** Whether a node's groups show that the farm broke after the worker's last good claim. */
  static boolean showBrokenFarm(List<EventIndex> groups, long worker, Event suspect) {
    long goodMoment = lastGoodClaim(groups, worker);
    int found = 0;
    for (EventIndex group : groups) {
      for (Failure failure : group.firstFailures.recent) {
        Event event = group.find(failure.key.run(), failure.key.event());
        if (failure.claimMoment > goodMoment
            && event != null
            && !event.equals(suspect)
            && (event.waitsForFilter() || event.isWithFilter())
            && failure.claimMoment > lastGoodClaim(groups, failure.worker)
            && ++found == SHOW_A_BROKEN_FARM) {
          return true;
        }
      }
    }
    return false;
  }

  private static long lastGoodClaim(List<EventIndex> groups, long worker) {
    return groups.stream()
        .mapToLong(group -> group.provenWorkers.lastGoodClaim(worker))
        .reduce(LastFailure.NEVER, Math::max);
  }
}
