package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evbuf.protocol.Action.Kind.DELETE;
import static org.evbuf.protocol.Action.Kind.KEEP;
import static org.evbuf.protocol.Action.Kind.RENEW;
import static org.evbuf.simulator.Scenario.options;

import java.time.Duration;
import java.util.List;
import org.evbuf.client.Claim;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Incomplete;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.RunSettings;
import org.junit.jupiter.api.Test;

/** What a group does when it must forget, or make space. The checker watches each scenario too. */
class MemoryScenarioTest {
  @Test
  void pastTheRetryWindowAWinningKeepOrDeleteIsFinishedNotStale() {
    Scenario scenario = new Scenario(3, new RunSettings(1, 64, 0, 0, 1_000, 10));
    scenario.save(0);
    Claim filter = scenario.claimOne();
    assertThat(scenario.act(filter, KEEP)).isEqualTo(Answer.OK);
    Claim archiver = scenario.claim(options(Queue.KEPT)).get(0);
    assertThat(scenario.act(archiver, DELETE)).isEqualTo(Answer.OK);

    scenario.pass(3_000);

    assertThat(scenario.act(filter, KEEP)).isEqualTo(Answer.FINISHED);
    assertThat(scenario.act(archiver, DELETE)).isEqualTo(Answer.FINISHED);
    assertThat(scenario.act(archiver, RENEW)).isEqualTo(Answer.STALE_TOKEN);
  }

  @Test
  void aHungFilterDoesNotKeepABufferFullOfHalfBuiltEvents() {
    Scenario scenario =
        new Scenario(
            3, new RunSettings(2, 1, 0, 2_000, 300_000, 10).withRetryWindowGivingWay(true));
    scenario.save(0);
    assertThat(scenario.put(0, 1, new byte[1])).isEqualTo(Answer.SAVED);
    assertThat(scenario.claim(options(Queue.READY).withLease(Duration.ofMinutes(10)))).hasSize(1);
    long refused = 1;
    while (scenario.put(refused, 0, new byte[15_000]) == Answer.SAVED) {
      refused++;
    }

    for (int round = 0; scenario.put(refused, 0, new byte[15_000]) != Answer.SAVED; round++) {
      assertThat(round).isLessThan(10);
      List<Claim> claims =
          scenario.claim(
              options(Queue.READY)
                  .withMax(64)
                  .withLease(Duration.ofSeconds(30))
                  .withWait(Duration.ofSeconds(5)));
      assertThat(claims)
          .allMatch(claim -> claim.grant().incomplete() == Incomplete.SPACE)
          .allMatch(claim -> scenario.act(claim, DELETE) == Answer.OK);
    }
  }
}
