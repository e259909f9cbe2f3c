package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.evbuf.client.Claim;
import org.evbuf.protocol.Action.Kind;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.KeptSpan;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.RunChange;
import org.evbuf.protocol.RunSettings;
import org.evbuf.simulator.check.Decisions;
import org.junit.jupiter.api.Test;

/** Stages, holds and kept spans, through failovers. */
public class StageScenarioTest {
  @Test
  public void aPassOutlivesItsOwner() {
    Scenario scenario = new Scenario(3, RunSettings.of(1).withStages(List.of("a", "b", "c")));
    scenario.save(0);
    Claim first = scenario.claimOne();
    assertThat(scenario.act(first, Kind.PASS)).isEqualTo(Answer.OK);
    scenario.ownerOf(0).cutPower();
    Claim second = scenario.claim(Scenario.options(Queue.READY).withStage("b")).get(0);
    assertThat(second.grant().attempt()).isOne();
    assertThat(scenario.act(second, Kind.PASS)).isEqualTo(Answer.OK);
    assertThat(scenario.act(first, Kind.PASS)).isEqualTo(Answer.OK);
    assertThat(scenario.act(first, Kind.DELETE)).isEqualTo(Answer.STALE_TOKEN);
  }

  @Test
  public void aHoldOutlivesItsOwnerAndTheClose() {
    Scenario scenario = new Scenario(3, RunSettings.of(1).withHold("", true));
    scenario.save(0);
    scenario.ownerOf(0).cutPower();
    scenario.simulation.insist(() -> scenario.simulation.operator().closeRun(Scenario.RUN));
    assertThat(scenario.claim(Scenario.options(Queue.READY))).isEmpty();
    change(scenario, RunChange.NONE.withHold("", false));
    scenario.drain();
  }

  @Test
  public void aKeptSpanLooksBackAndOverrulesADelete() {
    Scenario scenario = new Scenario(3, RunSettings.of(1).withClaimAfterMs(2_000));
    scenario.save(0);
    Claim claim = scenario.claimOne();
    scenario.save(1);
    change(scenario, RunChange.NONE.keeping(new KeptSpan(0, 2, Decisions.SPAN)));
    assertThat(scenario.act(claim, Kind.DELETE)).isEqualTo(Answer.OK);
    scenario.ownerOf(0).cutPower();
    scenario.save(2);
    for (int events = 0; events < 3; events++) {
      List<Claim> kept = scenario.claim(Scenario.options(Queue.KEPT));
      assertThat(kept).as("the span's events").hasSize(1);
      assertThat(scenario.act(kept.get(0), Kind.DELETE)).isEqualTo(Answer.OK);
    }
    assertThat(scenario.act(claim, Kind.DELETE)).isEqualTo(Answer.OK);
  }

  @Test
  void aNewSpanEndsOnlyThoseArchiversClaimsThatLackItsStream() {
    Scenario scenario = new Scenario(3, RunSettings.of(1));
    Claim[] archivers = new Claim[2];
    for (int event = 0; event < 2; event++) {
      scenario.save(event);
      assertThat(scenario.act(scenario.claimOne(), Kind.KEEP)).isEqualTo(Answer.OK);
      change(scenario, RunChange.NONE.keeping(new KeptSpan(0, 0, Decisions.SPAN)));
      archivers[event] = scenario.claim(Scenario.options(Queue.KEPT)).get(0);
    }
    change(scenario, RunChange.NONE.keeping(new KeptSpan(0, 1, Decisions.SPAN)));
    assertThat(scenario.act(archivers[0], Kind.DELETE)).isEqualTo(Answer.OK);
    assertThat(scenario.act(archivers[1], Kind.DELETE)).isEqualTo(Answer.STALE_TOKEN);
    Claim again = scenario.claim(Scenario.options(Queue.KEPT)).get(0);
    assertThat(again.grant().streams()).contains(Decisions.SPAN);
  }

  @Test
  void filtersPassOverANewSpanHoweverManyCameBefore() {
    Scenario scenario = new Scenario(3, RunSettings.of(1));
    for (int event = 0; event < 2 * KeptSpan.MOST; event += 2) {
      scenario.save(event);
      scenario.save(event + 1);
      change(scenario, RunChange.NONE.keeping(new KeptSpan(event, event, Decisions.SPAN)));
      List<Claim> claims =
          scenario.claim(Scenario.options(Queue.READY).withWait(Duration.ofMillis(300)));
      assertThat(claims).extracting(claim -> claim.grant().event()).containsExactly(event + 1L);
      assertThat(scenario.act(claims.get(0), Kind.DELETE)).isEqualTo(Answer.OK);
    }
  }

  @Test
  void noFilterGetsAnEventOfANewSpanByItsNumber() {
    Scenario scenario = new Scenario(3, RunSettings.of(1));
    for (int event = 0; event < 20; event += 2) {
      scenario.save(event);
      change(scenario, RunChange.NONE.keeping(new KeptSpan(event, event, Decisions.SPAN)));
      var claim = scenario.worker.claim(Scenario.RUN, event, Scenario.options(Queue.READY));
      assertThat(scenario.simulation.await(claim).value()).isEmpty();
    }
  }

  @Test
  void aSpanThatJoinsEarlierOnesTakesWhatWaitsAroundThem() {
    Scenario scenario = new Scenario(3, RunSettings.of(1).withHold("", true));
    for (int event = 0; event < 5; event++) {
      scenario.save(event);
    }
    for (long[] span : new long[][] {{1, 1}, {3, 3}, {-1, -1}, {0, 4}, {0, -1}}) {
      change(scenario, RunChange.NONE.keeping(new KeptSpan(span[0], span[1], Decisions.SPAN)));
    }
    for (int event = 0; event < 5; event++) {
      assertThat(scenario.claim(Scenario.options(Queue.KEPT)))
          .singleElement()
          .satisfies(claim -> assertThat(scenario.act(claim, Kind.DELETE)).isEqualTo(Answer.OK));
    }
  }

  private static void change(Scenario scenario, RunChange change) {
    scenario.simulation.insist(
        () -> scenario.simulation.operator().changeRun(Scenario.RUN, change));
  }
}
