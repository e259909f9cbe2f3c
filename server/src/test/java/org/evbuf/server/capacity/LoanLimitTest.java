package org.evbuf.server.capacity;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LoanLimitTest {
  private static final int FULL_AFTER_MS = 30_000;
  private static final int HALF_BUILT = 100;

  private final LoanLimit limit = new LoanLimit();
  private long nowMs = 1_800_000_000_000L;
  private long completed;

  @Test
  void aFastReadoutHasTenTimesTheWait() {
    assertThat(reachedAfter(300, 1_000, HALF_BUILT)).isFalse();
    assertThat(reachedAfter(2, 1_000, HALF_BUILT)).isTrue();
  }

  @Test
  void aSlowReadoutHasAsManyEventsAsAreHalfBuilt() {
    assertThat(reachedAfter(HALF_BUILT, 20_000, HALF_BUILT)).isFalse();
    assertThat(reachedAfter(2, 20_000, HALF_BUILT)).isTrue();
  }

  @Test
  void aPauseCountsAsOneWait() {
    reachedAfter(200, 1_000, HALF_BUILT);
    assertThat(reachedAfter(1, 3_600_000, HALF_BUILT)).isFalse();
  }

  @Test
  void completingAHalfBuiltEventStartsItAgain() {
    reachedAfter(300, 1_000, HALF_BUILT);
    assertThat(reachedAfter(300, 1_000, HALF_BUILT - 1)).isFalse();
  }

  @Test
  void onceReachedItHoldsUntilThereIsRoom() {
    reachedAfter(400, 1_000, HALF_BUILT);
    assertThat(reachedAfter(1, 1_000, HALF_BUILT / 2)).isTrue();
    limit.survey(false, HALF_BUILT / 2, completed, FULL_AFTER_MS, nowMs);
    assertThat(reachedAfter(300, 1_000, HALF_BUILT)).isFalse();
  }

  private boolean reachedAfter(int events, int eachMs, int halfBuilt) {
    for (int event = 0; event < events; event++) {
      nowMs += eachMs;
      limit.survey(true, halfBuilt, ++completed, FULL_AFTER_MS, nowMs);
    }
    return limit.reached();
  }
}
