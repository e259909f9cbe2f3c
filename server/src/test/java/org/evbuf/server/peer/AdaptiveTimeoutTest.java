package org.evbuf.server.peer;

import static org.assertj.core.api.Assertions.assertThat;

import org.evbuf.server.raft.RaftMessage.Heartbeat;
import org.evbuf.server.support.Ticks;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AdaptiveTimeoutTest {
  private final AdaptiveTimeout ownerTimeout = new AdaptiveTimeout();

  private void heartbeat(boolean quiesced, long atMs) {
    ownerTimeout.onHeartbeat(1, new Heartbeat(1, 1, 0, 0, quiesced, false), atMs);
  }

  @ParameterizedTest
  @CsvSource({"75, 0", "150, 0", "250, 200", "1000, 600", "5000, 0"})
  void aLateOwnerLengthensTheTimeoutButAnOutageDoesNot(long gapMs, int extraMs) {
    heartbeat(false, 0);
    heartbeat(false, gapMs);
    assertThat(ownerTimeout.extraTicks() * Ticks.TICK_MS).isEqualTo(extraMs);
  }

  @Test
  void anOwnerThatWasQuiescedIsNotLate() {
    heartbeat(false, 0);
    heartbeat(true, 75);
    heartbeat(false, 375);
    assertThat(ownerTimeout.extraTicks()).isZero();
  }

  @Test
  void latenessIsForgottenAfterTwoPeriods() {
    heartbeat(false, 0);
    heartbeat(false, 400);
    ownerTimeout.tick(400);
    assertThat(ownerTimeout.extraTicks()).isPositive();
    ownerTimeout.tick(20_400);
    assertThat(ownerTimeout.extraTicks()).isZero();
  }
}
