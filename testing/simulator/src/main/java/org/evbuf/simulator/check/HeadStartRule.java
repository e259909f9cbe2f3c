package org.evbuf.simulator.check;

import java.util.ArrayList;
import java.util.List;
import org.evbuf.protocol.Grant;
import org.evbuf.protocol.RunSettings;
import org.evbuf.protocol.Tokens;

/** Checks that no group gave a filter an event while one with an earlier turn was waiting. */
final class HeadStartRule {
  /** {@code turnMs} is its wait, plus its run's head start. */
  private record Given(Grant grant, long askedAt, long turnMs) {}

  private final List<Given> given = new ArrayList<>();

  /** For a claim that would have taken an event of any run. */
  void onFreeChoice(Grant grant, RunSettings settings, long askedAt) {
    given.add(new Given(grant, askedAt, grant.ageMs() + settings.headStartMs()));
  }

  /**
   * For an event's first claim. It has been on offer since it was complete, unless it was held. A
   * claim-after time runs by log time, so no client can tell when that ended.
   */
  void onFirstClaim(EventHistory event, Grant grant, RunSettings settings, StageOrders orders) {
    if (settings.headStartMs() == 0 || settings.stages().claimAfterMs() > 0) {
      return;
    }
    for (Given other : given) {
      event.require(
          other.turnMs >= settings.headStartMs()
              || other.grant.token() > grant.token()
              || Tokens.groupOf(other.grant.token(), 0) != Tokens.groupOf(grant.token(), 0)
              || !orders.firstStageOpenSince(other.askedAt)
              || !event.keys.stream().allMatch(key -> key.storedBefore(other.askedAt)),
          "token %d went ahead of its head start",
          other.grant.token());
    }
  }
}
