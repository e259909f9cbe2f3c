package org.evbuf.simulator.check;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.evbuf.protocol.Grant;
import org.evbuf.protocol.RunSettings;
import org.evbuf.protocol.Tokens;
import org.evbuf.simulator.world.Timeline;

/**
 * Checks that no group gave a filter an event while one with an earlier turn was waiting. So none
 * loses its head start, and none starves behind those of others.
 */
final class HeadStartRule {
  /** {@code turnMs} is its wait, plus its run's head start. */
  private record Given(long token, long askedAt, long askedMs, long turnMs) {}

  private final Timeline timeline;
  private final SimulatedClock clock;
  private final Map<Integer, List<Given>> givenByGroup = new HashMap<>();

  HeadStartRule(Timeline timeline, SimulatedClock clock) {
    this.timeline = timeline;
    this.clock = clock;
  }

  /** For a claim that would have taken an event of any run. */
  void onFreeChoice(Grant grant, RunSettings settings, long askedAt, long askedMs) {
    givenBeside(grant)
        .add(new Given(grant.token(), askedAt, askedMs, grant.ageMs() + settings.headStartMs()));
  }

  /**
   * For an event's first claim. It has been on offer since it was complete, unless it was held. A
   * claim-after time ends by a log entry, whose commit no client sees.
   */
  void onFirstClaim(EventHistory event, Grant grant, RunSettings settings, StageOrders orders) {
    if (settings.stages().claimAfterMs() > 0) {
      return;
    }
    for (Given other : givenBeside(grant)) {
      event.require(
          other.token > grant.token()
              || mayHaveHadItsTurn(other, grant, settings)
              || !orders.firstStageOpenSince(other.askedAt)
              || !event.keys.stream().allMatch(key -> key.storedBefore(other.askedAt)),
          "token %d went ahead of its head start or its wait",
          other.token);
    }
  }

  /** The event may have done so much of its waiting after the other was chosen. */
  private boolean mayHaveHadItsTurn(Given other, Grant grant, RunSettings settings) {
    long longestWaitMs = other.turnMs - settings.headStartMs();
    return longestWaitMs >= 0
        && clock.mayHavePassed(other.askedMs, timeline.nowMs(), grant.ageMs() - longestWaitMs);
  }

  private List<Given> givenBeside(Grant grant) {
    return givenByGroup.computeIfAbsent(Tokens.groupOf(grant.token(), 0), any -> new ArrayList<>());
  }
}
