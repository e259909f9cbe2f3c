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

  /** A group's term, and the grant at which it was first seen. */
  private record Term(long term, long seenMs) {}

  private final Timeline timeline;
  private final SimulatedClock clock;
  private final Map<Integer, List<Given>> givenByGroup = new HashMap<>();
  private final Checker.Groups groups;
  private final Map<Integer, Term> terms = new HashMap<>();
  private boolean clocksDiffer;

  HeadStartRule(Timeline timeline, SimulatedClock clock, Checker.Groups groups) {
    this.groups = groups;
    this.timeline = timeline;
    this.clock = clock;
  }

  void onWrongClock() {
    clocksDiffer = true;
  }

  /** For a claim that would have taken an event of any run. */
  void onFreeChoice(Grant grant, RunSettings settings, long askedAt, long askedMs) {
    var unused = termSeenMs(grant);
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
    // A new owner's wrong clock may add any time to the waits, but can't shorten a head start.
    long misjudgedMs = clocksDiffer ? termSeenMs(grant) : -1;
    for (Given other : givenBeside(grant)) {
      event.require(
          other.token > grant.token()
              || (misjudgedMs >= other.askedMs && other.turnMs >= settings.headStartMs())
              || mayHaveHadItsTurn(other, grant, settings)
              || !orders.firstStageOpenSince(other.askedAt)
              || !event.ownKeys().allMatch(key -> key.storedBefore(other.askedAt)),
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

  /** No earlier than the group's last change of owner. */
  private long termSeenMs(Grant grant) {
    int group = Tokens.groupOf(grant.token(), 0);
    Term now = new Term(groups.termOfIssuer(grant.token()), timeline.nowMs());
    return terms.merge(group, now, (last, any) -> last.term == now.term ? last : now).seenMs;
  }

  private List<Given> givenBeside(Grant grant) {
    return givenByGroup.computeIfAbsent(Tokens.groupOf(grant.token(), 0), any -> new ArrayList<>());
  }
}
