package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.evbuf.client.Claim;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.RunSettings;
import org.evbuf.simulator.cluster.SimNode;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A few small fragments stay in a buffer that was full, and all else is deleted. */
class UnreadableRoomScenarioTest {
  private static final byte[] SMALL = Scenario.bytes("the one that rots");
  private static final byte[] LARGE = new byte[8_000];
  private static final int SMALL_EVERY = 6;

  private final Scenario scenario = new Scenario(3, RunSettings.of(1).withRangeWidth(1));

  @Test
  void intactOnesTakeOnlyTheirOwnRoom() {
    assertThatTheRoomComesBack(false);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/unreadable-event-never-leaves.md",
      withExceptions = AssertionError.class)
  void soDoThoseWithNoIntactCopy() {
    assertThatTheRoomComesBack(true);
  }

  private void assertThatTheRoomComesBack(boolean rot) {
    long events = 0;
    while (scenario.put(events, 0, events % SMALL_EVERY == 0 ? SMALL : LARGE) == Answer.SAVED) {
      events++;
    }
    scenario.pass(10_000);
    scenario.cluster.allowTwoHistories();
    for (SimNode node : scenario.cluster.nodes()) {
      node.kill();
      if (rot) {
        node.disk().rot(SMALL);
      }
      node.start();
    }
    scenario.pass(20_000);
    for (List<Claim> claims = claim(); !claims.isEmpty(); claims = claim()) {
      claims.stream()
          .filter(claim -> claim.event() % SMALL_EVERY != 0)
          .forEach(claim -> scenario.act(claim, Action.Kind.DELETE));
    }
    scenario.pass(15_000);

    for (long event = 0; event < events / 2; event++) {
      assertThat(scenario.put(1_000_000 + event, 0, LARGE)).isEqualTo(Answer.SAVED);
    }
  }

  private List<Claim> claim() {
    return scenario.claim(
        Scenario.options(Queue.READY).withMax(64).withLease(Duration.ofMinutes(5)));
  }
}
