package org.evbuf.server.admission;

import static org.assertj.core.api.Assertions.assertThat;

import org.evbuf.protocol.RunSettings;
import org.evbuf.server.fuzz.LoneNode;
import org.evbuf.server.metrics.PutDelay;
import org.evbuf.server.session.ClientSession;
import org.evbuf.server.session.ReplyQueue;
import org.evbuf.server.support.ByteLimits;
import org.evbuf.server.support.Ticks;
import org.junit.jupiter.api.Test;

class ReadThrottleTest {
  private static final int MB = 1 << 20;

  private final PutDelay delay = new PutDelay();
  private long nowMs;
  private final ReadThrottle throttle = new ReadThrottle(ByteLimits.DEFAULT, delay, () -> nowMs);
  private final ClientSession worker =
      new ClientSession(
          LoneNode.formed(MB, RunSettings.of(1)).connect(),
          new ReplyQueue(ByteLimits.DEFAULT, () -> nowMs));
  private int takenMb;
  private int refused;

  /** Each tick brings a megabyte of puts, and ten claims of as much. */
  private int claimedMb(int ticks, long putMs) {
    takenMb = 0;
    for (int tick = 0; tick < ticks; tick++, nowMs += Ticks.TICK_MS) {
      delay.onPut(putMs, putMs);
      throttle.onPut(MB);
      throttle.admit();
      for (int i = 0; i < 10; i++) {
        throttle.submit(worker, this::take, reply -> refused++);
      }
      delay.tick();
      throttle.tick(false);
    }
    return takenMb;
  }

  private void take() {
    takenMb++;
    throttle.spend(MB);
  }

  @Test
  void evenSlowPutsHoldNoWorkerBackWhileTheyAreNoSlowerThanUsual() {
    assertThat(claimedMb(100, 400)).isEqualTo(1000);
  }

  @Test
  void whilePutsArePressedWorkersGetHalfAsMuchAgain() {
    claimedMb(100, 5);
    claimedMb(10, 200);
    assertThat(refused).as("claims first wait").isZero();
    assertThat(claimedMb(100, 200)).isBetween(150, 170);
    assertThat(refused).isPositive();
    claimedMb(50, 5);
    assertThat(claimedMb(100, 5)).isEqualTo(1000);
  }

  @Test
  void whilePutsAreBehindWorkersYieldForSevenSecondsAndNoLonger() {
    claimedMb(100, 5);
    claimedMb(Ticks.PER_SECOND, 2000);
    int ticks = 5 * Ticks.PER_SECOND;
    assertThat(claimedMb(ticks, 2000)).isBetween(ticks / 5, ticks / 4);
    claimedMb(2 * Ticks.PER_SECOND, 2000);
    assertThat(delay.behind()).isTrue();
    assertThat(claimedMb(ticks, 2000))
        .as("a backlog shrinks in a lasting overload")
        .isGreaterThan(ticks);
  }

  @Test
  void workersYieldToALaterBurstAgain() {
    claimedMb(100, 5);
    claimedMb(10 * Ticks.PER_SECOND, 2000);
    claimedMb(20 * Ticks.PER_SECOND, 5);
    claimedMb(Ticks.PER_SECOND, 2000);
    int ticks = 5 * Ticks.PER_SECOND;
    assertThat(claimedMb(ticks, 2000)).isBetween(ticks / 5, ticks / 4);
  }
}
