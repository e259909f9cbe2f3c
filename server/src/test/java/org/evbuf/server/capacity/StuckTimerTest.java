package org.evbuf.server.capacity;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class StuckTimerTest {
  private final StuckTimer timer = new StuckTimer();
  private long nowMs = 1_800_000_000_000L;

  @Test
  void aNodeThatStartsFullCountsFromItsStart() {
    assertThat(after(10, true, true)).isEqualTo(9_000);
  }

  @Test
  void anyRoomStartsItAgain() {
    after(10, true, true);
    assertThat(after(1, false, true)).isZero();
    assertThat(after(2, true, true)).isEqualTo(1_000);
  }

  @Test
  void anElectionOnlyHidesItButACutStartsItAgain() {
    after(10, true, true);
    assertThat(after(1, true, false)).isZero();
    assertThat(after(1, true, true)).isEqualTo(11_000);
    assertThat(after(5, true, false)).isZero();
    assertThat(after(2, true, true)).isEqualTo(1_000);
  }

  @Test
  void aFreezeStartsItAgain() {
    after(10, true, true);
    nowMs += 60_000;
    assertThat(after(2, true, true)).isEqualTo(1_000);
  }

  private long after(int seconds, boolean full, boolean current) {
    for (int second = 0; second < seconds; second++) {
      nowMs += 1_000;
      timer.survey(full, current, nowMs);
    }
    return timer.stuckMs();
  }
}
