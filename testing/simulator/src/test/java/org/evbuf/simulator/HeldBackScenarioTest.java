package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.evbuf.client.Claim;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.BusySignal;
import org.evbuf.protocol.Incomplete;
import org.evbuf.protocol.RunSettings;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** When a buffer that is nearly full must not give up its half-built events. */
@Tag("slow")
class HeldBackScenarioTest {
  private static final byte[] FRAGMENT = new byte[8_000];
  private static final RunSettings SETTINGS = RunSettings.of(2);

  private final Scenario scenario = new Scenario(3, SETTINGS);
  private long nextEvent;

  @Test
  void whileTheSignalIsDown() {
    // The fill moves by a few thousandths with each checkpoint.
    while (signal().fillPermille() < 860) {
      begin();
      // Slowly, since fast growth raises the signal early.
      scenario.pass(signal().fillPermille() < 750 ? 0 : 5_000);
    }
    scenario.pass(2 * SETTINGS.fullAfterMs());

    assertThat(signal().fillPermille()).isGreaterThanOrEqualTo(850);
    assertThat(signal().busy()).isFalse();
    finish(0, FRAGMENT, Action.Kind.DELETE);
  }

  @Test
  void beforeTheRunsTimeHasPassed() {
    while (!signal().busy()) {
      begin();
    }
    scenario.pass(SETTINGS.fullAfterMs() - 2_000);

    finish(0, FRAGMENT, Action.Kind.DELETE);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 100})
  void whileALateSubdetectorCatchesUp(int fragmentBytes) {
    while (!signal().busy()) {
      begin();
    }
    for (int event = 0; event < 4; event++) {
      scenario.pass(SETTINGS.fullAfterMs() / 2);
      assertThat(signal().busy()).isTrue();
      finish(event, new byte[fragmentBytes], Action.Kind.DELETE);
    }
  }

  @Test
  void whileKeptEventsTakeTheSpace() {
    long halfBuilt = begin();
    // A signal that rose early, for fast growth, may rightly fall once the growth has stopped.
    while (signal().fillPermille() < BusySignal.RISE_PERMILLE) {
      finish(begin(), new byte[1], Action.Kind.KEEP);
    }
    scenario.pass(2 * SETTINGS.fullAfterMs());

    assertThat(signal().busy()).isTrue();
    finish(halfBuilt, FRAGMENT, Action.Kind.DELETE);
  }

  @Test
  void whileFewKeptEventsTakeTheSpaceBesideManyTinyHalfBuiltOnes() {
    for (; nextEvent < 100; nextEvent++) {
      assertThat(scenario.put(nextEvent, 0, new byte[1])).isEqualTo(Answer.SAVED);
    }
    while (signal().fillPermille() < BusySignal.RISE_PERMILLE + 20) {
      finish(begin(), new byte[1], Action.Kind.KEEP);
    }
    scenario.pass(2 * SETTINGS.fullAfterMs());

    assertThat(signal().busy()).isTrue();
    finish(0, FRAGMENT, Action.Kind.DELETE);
  }

  private long begin() {
    assertThat(scenario.put(nextEvent, 0, FRAGMENT)).isEqualTo(Answer.SAVED);
    scenario.pass(200);
    return nextEvent++;
  }

  private void finish(long event, byte[] lastFragment, Action.Kind kind) {
    assertThat(scenario.put(event, 1, lastFragment)).isEqualTo(Answer.SAVED);
    Claim claim = scenario.claimOne();
    assertThat(claim.grant().incomplete()).isEqualTo(Incomplete.NO);
    assertThat(scenario.act(claim, kind)).isEqualTo(Answer.OK);
  }

  private BusySignal signal() {
    CompletableFuture<BusySignal> call = scenario.readout.unchecked().busy();
    scenario.awaitThat("the signal is known", call::isDone);
    return call.join();
  }
}
