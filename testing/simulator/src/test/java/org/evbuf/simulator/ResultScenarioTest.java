package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.evbuf.client.Claim;
import org.evbuf.client.ClaimOptions;
import org.evbuf.client.Outcome;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.RunSettings;
import org.evbuf.simulator.check.Key;
import org.evbuf.simulator.load.Pending;
import org.junit.jupiter.api.Test;

/** Results stay in the index, and so they must not outgrow a full buffer. */
class ResultScenarioTest {
  private final Scenario scenario = new Scenario(3, RunSettings.of(1));

  @Test
  void resultsWaitInAFullBufferWhileDeletesAndArchiversGoOn() {
    long events = fill();
    Claim refused = null;
    for (long event = 0; refused == null; event++) {
      assertThat(event).as("keeps that a full buffer took").isLessThan(events / 2);
      Claim claim = claim(event);
      refused = scenario.act(claim, Action.Kind.KEEP) == Answer.FULL ? claim : null;
    }
    Claim other = claim(refused.event() + 1);
    assertThat(scenario.groupOf(other.event())).isEqualTo(scenario.groupOf(refused.event()));
    Pending<Outcome> waiting = scenario.worker.act(refused, Action.Kind.KEEP);
    assertThat(scenario.act(other, Action.Kind.DELETE)).isEqualTo(Answer.OK);
    assertThat(waiting.ended()).isFalse();
    List<Pending<Outcome>> deletes =
        scenario.claim(Scenario.options(Queue.KEPT).withMax(256)).stream()
            .map(kept -> scenario.worker.act(kept, Action.Kind.DELETE))
            .toList();
    assertThat(deletes)
        .isNotEmpty()
        .allMatch(delete -> scenario.simulation.await(delete).answer() == Answer.OK);
    assertThat(scenario.simulation.await(waiting).answer()).isEqualTo(Answer.OK);
  }

  @Test
  void aRepeatedKeepAndAStaleOneNeedNoRoom() {
    fill();
    Claim stale = claim(0);
    assertThat(scenario.act(stale, Action.Kind.GIVE_BACK)).isEqualTo(Answer.OK);
    Claim won = claim(0);
    assertThat(scenario.act(won, Action.Kind.KEEP)).isEqualTo(Answer.OK);
    Claim refused = claim(1);
    while (scenario.act(refused, Action.Kind.KEEP) != Answer.FULL) {
      refused = claim(refused.event() + 1);
    }

    assertThat(keepUnchecked(won).answer()).isEqualTo(Answer.OK);
    assertThat(keepUnchecked(stale).answer()).isEqualTo(Answer.STALE_TOKEN);
    assertThat(keepUnchecked(refused).answer()).isEqualTo(Answer.FULL);
  }

  @Test
  void aStaleDeleteDoesNotWaitForTheKeepOfALaterClaim() {
    fill();
    Claim stale = claim(0);
    while (scenario.act(stale, Action.Kind.KEEP) != Answer.FULL) {
      stale = claim(stale.event() + 1);
    }
    assertThat(scenario.act(stale, Action.Kind.GIVE_BACK)).isEqualTo(Answer.OK);
    Claim current = claim(stale.event());

    CompletableFuture<Outcome> keep = current.keep(List.of("jets", "muons"), new byte[1 << 10]);
    assertThat(scenario.await(stale.delete()).answer()).isEqualTo(Answer.STALE_TOKEN);
    assertThat(scenario.await(keep).answer()).isEqualTo(Answer.FULL);
  }

  /**
   * Returns how many events it took. A begun one then makes it too full for one delete to matter.
   */
  private long fill() {
    long wide = Scenario.RUN + 1;
    Simulation simulation = scenario.simulation;
    simulation.insist(() -> simulation.operator().openRun(wide, RunSettings.of(20)));
    simulation.insist(() -> scenario.readout.put(new Key(wide, 0, 0), new byte[1]));
    long events = 0;
    while (scenario.put(events, 0, new byte[8 << 10]) == Answer.SAVED) {
      events++;
    }
    for (int subdetector = 1; subdetector <= 8; subdetector++) {
      simulation.await(scenario.readout.put(new Key(wide, 0, subdetector), new byte[8 << 10]));
    }
    return events;
  }

  private Outcome keepUnchecked(Claim claim) {
    return scenario.await(claim.keep(List.of("jets", "muons"), new byte[1 << 10]));
  }

  private Claim claim(long event) {
    ClaimOptions lasting = Scenario.options(Queue.READY).withLease(Duration.ofMinutes(5));
    return scenario
        .simulation
        .await(scenario.worker.claim(Scenario.RUN, event, lasting))
        .value()
        .get(0);
  }
}
