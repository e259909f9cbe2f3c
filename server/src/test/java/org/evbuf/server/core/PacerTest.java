package org.evbuf.server.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PacerTest {
  private final Pacer pacer = new Pacer();
  private final List<Session> readouts =
      Stream.generate(() -> new Session(null, null)).limit(40).toList();

  private void put(List<Session> senders, long nowMs) {
    for (Session readout : senders) {
      pacer.onPut(readout, nowMs);
      pacer.onProposed(4096);
    }
  }

  private void getBusy() {
    for (int beat = 0; beat < 8; beat++) {
      put(readouts, 3L * beat);
      assertThat(pacer.takeRound(3L * beat))
          .as("while it was quiet")
          .isEqualTo(Pacer.Round.AWAITED);
      assertThat(pacer.takeWrite()).isTrue();
    }
    pacer.tick();
  }

  @Test
  void aRoundGoesWhenTheLastReadoutHasSentItsBeat() {
    getBusy();
    put(readouts.subList(0, 39), 30);
    assertThat(pacer.takeRound(30)).isEqualTo(Pacer.Round.NONE);
    assertThat(pacer.takeWrite()).isFalse();
    put(readouts.subList(39, 40), 30);
    assertThat(pacer.takeRound(30)).isEqualTo(Pacer.Round.AWAITED);
    assertThat(pacer.takeWrite()).isTrue();
  }

  @Test
  void aSilentReadoutDelaysTheOthersByTwoMilliseconds() {
    getBusy();
    put(readouts.subList(0, 39), 30);
    assertThat(pacer.dueMs()).isEqualTo(32);
  }

  @Test
  void claimsWaitForTheNextBeatOnlyWhilePutsFlow() {
    getBusy();
    pacer.onProposed(100);
    assertThat(pacer.takeRound(23)).isEqualTo(Pacer.Round.NONE);
    assertThat(pacer.takeRound(26)).isEqualTo(Pacer.Round.AWAITED);
    pacer.onProposed(100);
    assertThat(pacer.takeRound(27)).isEqualTo(Pacer.Round.AWAITED);
  }

  @Test
  void anotherOwnersEntriesAreWrittenWithoutWaiting() {
    getBusy();
    put(readouts.subList(0, 1), 30);
    pacer.onUrgent();
    assertThat(pacer.takeRound(30)).isEqualTo(Pacer.Round.NONE);
    assertThat(pacer.takeWrite()).isTrue();
  }
}
