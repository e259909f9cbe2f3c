package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evbuf.simulator.Scenario.RUN;

import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import org.evbuf.client.Claim;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.HeldEvent;
import org.evbuf.protocol.RunSettings;
import org.evbuf.simulator.load.Pending;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** An operator takes a claim back just as its holder ends it. */
class TakeBackScenarioTest {
  @ParameterizedTest
  @EnumSource(names = {"DELETE", "KEEP", "RELEASE"})
  void exactlyOneOfThemIsToldThatItWon(Action.Kind verdict) {
    Scenario scenario = new Scenario(3, RunSettings.of(1));
    Set<Answer> verdicts = new HashSet<>();
    for (int event = 0; event < 40; event++) {
      scenario.save(event);
      Claim claim = scenario.claimOne();
      Pending<Optional<HeldEvent.Holder>> takeBack =
          scenario.simulation.operator().takeBack(RUN, event);
      scenario.pass(event % 10);
      Answer answer = scenario.act(claim, verdict);

      assertThat(scenario.simulation.await(takeBack).value().isPresent())
          .as("taken back, with the holder's answer %s", answer)
          .isEqualTo(answer == Answer.STALE_TOKEN);
      verdicts.add(answer);
      if (answer == Answer.STALE_TOKEN || verdict == Action.Kind.RELEASE) {
        assertThat(scenario.act(scenario.claimOne(), Action.Kind.DELETE)).isEqualTo(Answer.OK);
      }
    }
    assertThat(verdicts).containsOnly(Answer.OK, Answer.STALE_TOKEN);
  }
}
