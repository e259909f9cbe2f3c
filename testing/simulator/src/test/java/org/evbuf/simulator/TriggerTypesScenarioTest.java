package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evbuf.simulator.Scenario.RUN;
import static org.evbuf.simulator.Scenario.bytes;
import static org.evbuf.simulator.Scenario.key;
import static org.evbuf.simulator.Scenario.options;

import java.time.Duration;
import java.util.List;
import org.evbuf.client.Claim;
import org.evbuf.client.ClaimOptions;
import org.evbuf.client.PutResult;
import org.evbuf.client.Sample;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Incomplete;
import org.evbuf.protocol.Ledger;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.RunSettings;
import org.evbuf.protocol.Selection;
import org.evbuf.protocol.TriggerTypes;
import org.evbuf.simulator.load.Pending;
import org.junit.jupiter.api.Test;

class TriggerTypesScenarioTest {
  private static final RunSettings SETTINGS =
      RunSettings.of(TriggerTypes.parse("physics=0-2", "calib=1,70", "pulse=1"));

  private static final ClaimOptions ANY = options(Queue.READY).withMax(16);

  private static PutResult put(Scenario scenario, long event, int subdetector, String type) {
    return scenario.simulation.await(send(scenario, event, subdetector, type)).value();
  }

  private static Pending<PutResult> send(
      Scenario scenario, long event, int subdetector, String type) {
    return scenario.readout.put(key(event, subdetector), type, bytes("value " + subdetector));
  }

  private static void save(Scenario scenario, long event, String type, int... subdetectors) {
    for (int subdetector : subdetectors) {
      assertThat(put(scenario, event, subdetector, type).answer()).isEqualTo(Answer.SAVED);
    }
  }

  private static List<Ledger.OfType> ledger(Scenario scenario) {
    return scenario.await(scenario.worker.unchecked().admin().ledger(RUN)).types();
  }

  @Test
  void anEventIsCompleteWithItsTypesFragments() {
    Scenario scenario = new Scenario(3, SETTINGS);
    save(scenario, 1, "calib", 1, 70);
    save(scenario, 2, "physics", 0, 1);

    Claim claim = scenario.claimOne();

    assertThat(claim.event()).isEqualTo(1);
    assertThat(claim.type()).isEqualTo("calib");
    assertThat(claim.grant().incomplete()).isEqualTo(Incomplete.NO);
    assertThat(claim.fragments().join()).extracting("subdetector").containsExactly(1, 70);
    assertThat(ledger(scenario))
        .containsExactly(
            new Ledger.OfType("physics", 1, 1, 0, 0, 0),
            new Ledger.OfType("calib", 1, 0, 0, 1, 0),
            Ledger.OfType.none("pulse"));
  }

  @Test
  void aPutThatDoesNotFitIsRefusedByNameAndChangesNothing() {
    Scenario scenario = new Scenario(3, SETTINGS);
    save(scenario, 1, "calib", 1);

    assertThat(put(scenario, 1, 0, "physics"))
        .returns(Answer.WRONG_TYPE, PutResult::answer)
        .returns("event 1 of run 7 has begun with another type than physics", PutResult::message);
    assertThat(put(scenario, 1, 1, "pulse").answer()).isEqualTo(Answer.WRONG_TYPE);
    assertThat(put(scenario, 2, 0, "calib").message())
        .isEqualTo("type calib of run 7 has subdetectors 1,70, not 0");
    assertThat(put(scenario, 2, 0, "cosmic").message())
        .isEqualTo("run 7 has no type 'cosmic', only physics, calib, pulse");
    assertThat(put(scenario, 2, 0, "").message()).contains("must name one of physics, calib");

    assertThat(scenario.scanAll().value()).extracting("subdetector").containsExactly(1);
    save(scenario, 1, "calib", 70);
    assertThat(scenario.act(scenario.claimOne(), Action.Kind.DELETE)).isEqualTo(Answer.OK);
    assertThat(put(scenario, 1, 1, "pulse").answer()).isEqualTo(Answer.WRONG_TYPE);
    save(scenario, 1, "calib", 1);
  }

  @Test
  void ofTwoTypesInOneEntryTheFirstWins() {
    Scenario scenario = new Scenario(3, SETTINGS);
    save(scenario, 0, "pulse", 1);

    List<Pending<PutResult>> puts =
        List.of(send(scenario, 1, 70, "calib"), send(scenario, 1, 0, "physics"));

    assertThat(puts.stream().map(put -> scenario.simulation.await(put).answer()))
        .containsExactly(Answer.SAVED, Answer.WRONG_TYPE);
  }

  @Test
  void aRareTypeIsClaimedAndSampledBehindABacklog() {
    Scenario scenario = new Scenario(3, SETTINGS);
    for (long event = 0; event < 200; event++) {
      save(scenario, event, event == 100 ? "calib" : "pulse", 1);
    }
    save(scenario, 100, "calib", 70);
    ClaimOptions calib = ANY.withTypes(List.of("calib")).withWait(Duration.ZERO);

    assertThat(
            scenario.await(
                scenario.worker.unchecked().sample(RUN, 4, Selection.ALL, List.of("calib"))))
        .singleElement()
        .returns(100L, Sample::event)
        .returns("calib", Sample::type);
    assertThat(scenario.claim(calib)).extracting(Claim::event).containsExactly(100L);
    assertThat(scenario.claim(calib)).isEmpty();
  }

  @Test
  void aTimeoutAndALeaveOutGoByTheEventsOwnSubdetectors() {
    Scenario scenario = new Scenario(3, SETTINGS.withIncompleteAfterMs(10_000));
    scenario.simulation.insist(() -> scenario.worker.leaveOut(RUN, 2, 0, -1));
    save(scenario, 1, "physics", 0, 1);
    save(scenario, 2, "calib", 1);

    Claim leftOut = scenario.claimOne();
    assertThat(leftOut.grant().incomplete()).isEqualTo(Incomplete.LEFT_OUT);
    assertThat(leftOut.grant().leftOut()).containsExactly(2);
    assertThat(scenario.act(leftOut, Action.Kind.DELETE)).isEqualTo(Answer.OK);

    scenario.pass(10_000);
    Claim timedOut = scenario.claimOne();
    assertThat(timedOut.grant().incomplete()).isEqualTo(Incomplete.TIMED_OUT);
    assertThat(timedOut.grant().missing()).containsExactly(70);
    assertThat(timedOut.grant().leftOut()).isEmpty();
  }
}
