package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.evbuf.client.Claim;
import org.evbuf.client.ClaimOptions;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.RunSettings;
import org.evbuf.simulator.check.Key;
import org.evbuf.simulator.load.Pending;
import org.junit.jupiter.api.Test;

/** One client waits for several runs at once, behind another run's backlog. */
class ClaimByRunScenarioTest {
  private static final RunSettings SETTINGS = RunSettings.of(1).withRangeWidth(1);
  private static final long WANTED = Scenario.RUN + 1;

  private final Scenario scenario = new Scenario(5, SETTINGS);

  @Test
  void aClaimGetsEachEventOfItsRunAndNoOtherThroughAFailover() {
    scenario.simulation.insist(() -> scenario.simulation.operator().openRun(WANTED, SETTINGS));
    for (int event = 0; event < 20; event++) {
      scenario.save(event);
    }
    Pending<List<Claim>> ofEmptyRun = claim(Queue.READY, WANTED + 1);
    for (long event = 0; event < 20; event++) {
      Pending<List<Claim>> filter = claim(Queue.READY, WANTED);
      Pending<List<Claim>> archiver = claim(Queue.KEPT, WANTED);
      scenario.pass(100);
      if (event == 10) {
        scenario.cluster.ownerOf(scenario.cluster.groupOf(WANTED, event)).orElseThrow().kill();
      }
      Key key = new Key(WANTED, event, 0);
      assertThat(scenario.simulation.await(scenario.readout.put(key, new byte[1])).answer())
          .isEqualTo(Answer.SAVED);
      finish(filter, event, Action.Kind.KEEP);
      finish(archiver, event, Action.Kind.DELETE);
    }
    assertThat(scenario.simulation.await(ofEmptyRun).value()).isEmpty();
  }

  private Pending<List<Claim>> claim(Queue queue, long run) {
    ClaimOptions options = Scenario.options(queue).withMax(8).withWait(Duration.ofSeconds(10));
    return scenario.worker.claim(options.withRun(run));
  }

  private void finish(Pending<List<Claim>> call, long event, Action.Kind kind) {
    List<Claim> claims = scenario.simulation.await(call).value();
    assertThat(claims).map(Claim::run).containsExactly(WANTED);
    assertThat(claims.get(0).event()).isEqualTo(event);
    assertThat(scenario.act(claims.get(0), kind)).isEqualTo(Answer.OK);
  }
}
