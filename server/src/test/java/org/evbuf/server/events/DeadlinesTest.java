package org.evbuf.server.events;

import static org.assertj.core.api.Assertions.assertThat;

import org.evbuf.protocol.Answer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Two events have one second left to fill. */
class DeadlinesTest extends GroupFixture {
  @BeforeEach
  void begin() {
    put(7, 0);
    put(8, 0);
    serve(FILL_MS - 1_000, 0);
  }

  @Test
  void afterAFreezeReadoutsGetAsLongAgain() {
    localMs += 3_000;
    serve(2_900, 0);
    assertThat(put(7, 1)).isEqualTo(Answer.SAVED);

    serve(200, 0);
    assertThat(put(8, 1)).isEqualTo(Answer.EVENT_CLOSED);
  }

  @Test
  void aFragmentThatWaitsForTheNodeIsInTime() {
    serve(2_900, 2_000);
    assertThat(put(7, 1)).isEqualTo(Answer.SAVED);

    serve(200, 2_000);
    assertThat(put(8, 1)).isEqualTo(Answer.EVENT_CLOSED);
  }

  @Test
  void anOwnerThatCommitsNothingMarksNothing() {
    localMs += 60_000;

    assertThat(due()).containsExactly(new Command.Tick());
  }

  private void serve(int durationMs, int unreadMs) {
    for (long endMs = localMs + durationMs; localMs < endMs; pass(25)) {
      timers.onServing(unreadMs, false);
    }
  }
}
