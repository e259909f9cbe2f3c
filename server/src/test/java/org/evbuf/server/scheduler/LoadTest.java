package org.evbuf.server.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import org.evbuf.server.support.ByteLimits;
import org.evbuf.server.support.Ticks;
import org.junit.jupiter.api.Test;

class LoadTest {
  private static final int PUT_BYTES = 26_000;

  private double diskBacklog;
  private long unreadMs;
  private final Load load = new Load(ByteLimits.DEFAULT, () -> diskBacklog, () -> unreadMs);

  @Test
  void theRoomShrinksWithTheWaitUntilNoneIsLeft() {
    assertThat(load.room()).isOne();
    putsWait(Load.FULL_MS / 2);
    assertThat(load.room()).isBetween(0.49, 0.52);
    assertThat(load.hasRoomToSpare()).isFalse();

    putsWait(3 * Load.FULL_MS);
    assertThat(load.room()).isZero();
  }

  @Test
  void oneLateSenderLeavesRoomToSpare() {
    load.onPut(60_000, PUT_BYTES);

    assertThat(load.hasRoomToSpare()).isTrue();
  }

  @Test
  void quickEntriesDoNotHideThePutsWait() {
    for (int put = 0; put < 400; put++) {
      load.onPut(100, PUT_BYTES);
      load.onCopy(0, 10 * PUT_BYTES);
    }

    assertThat(load.waitMs()).isBetween(95, 100);
  }

  @Test
  void payloadsThatLieUnreadOrUnwrittenTakeTheRoomToo() {
    unreadMs = Load.FULL_MS;
    assertThat(load.room()).isZero();

    unreadMs = 0;
    diskBacklog = 0.5;
    assertThat(load.room()).isZero();
  }

  @Test
  void theRoomIsBackASecondAfterTheLastPut() {
    putsWait(Load.FULL_MS);
    load.tick();
    assertThat(load.hasRoomToSpare()).isFalse();

    for (int tick = 0; tick < Ticks.PER_SECOND; tick++) {
      load.tick();
    }
    assertThat(load.hasRoomToSpare()).isTrue();
  }

  private void putsWait(int waitMs) {
    for (int put = 0; put < 400; put++) {
      load.onPut(waitMs, PUT_BYTES);
    }
  }
}
