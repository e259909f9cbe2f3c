package org.evbuf.server.core;

import static org.assertj.core.api.Assertions.assertThat;

import org.evbuf.server.raft.RaftMessage.Heartbeat;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PatienceTest {
  private final Patience patience = new Patience();

  private void beat(boolean resting, long atMs) {
    patience.onHeartbeat(1, new Heartbeat(1, 1, 0, 0, resting, false), atMs);
  }

  @ParameterizedTest
  @CsvSource({"75, 0", "150, 0", "250, 200", "1000, 600", "5000, 0"})
  void aLateOwnerLengthensTheTimeoutButAnOutageDoesNot(long gapMs, int extraMs) {
    beat(false, 0);
    beat(false, gapMs);
    assertThat(patience.extraTicks() * NodeCore.TICK_MS).isEqualTo(extraMs);
  }

  @Test
  void anOwnerThatWakesFromItsRestIsNotLate() {
    beat(false, 0);
    beat(true, 75);
    beat(false, 375);
    assertThat(patience.extraTicks()).isZero();
  }

  @Test
  void latenessIsForgottenAfterTwoPeriods() {
    beat(false, 0);
    beat(false, 400);
    patience.tick(400);
    assertThat(patience.extraTicks()).isPositive();
    patience.tick(20_400);
    assertThat(patience.extraTicks()).isZero();
  }
}
