package org.evbuf.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TurnPacerTest {
  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "input trickles in,        100,  200, 25,   40,  800",
    "puts are very slow,       100,  200, 25, 5000, 4800",
    "a round is due soon,      100,  200,  1, 5000, 1000",
    "work is left over,        100,  200,  0, 5000,    0",
    "the turn was long,        100, 5000, 25, 5000,    0",
    "a message comes alone,   5000,  200, 25, 5000,    0",
    "puts are quick,            10,   10, 25,   24,    0"
  })
  void aPauseFollowsOnlyAShortTurnInATrickle(
      String name, long idleUs, long turnUs, long dueInMs, int putMs, long pauseUs) {
    TurnPacer pacer = new TurnPacer();
    long endNs = 1_000_000_000;
    pacer.onTurn(endNs);
    assertThat(pacer.pauseNs(endNs, 25, putMs)).isZero();

    pacer.onTurn(endNs + 1000 * idleUs);
    assertThat(pacer.pauseNs(endNs + 1000 * (idleUs + turnUs), dueInMs, putMs))
        .as(name)
        .isEqualTo(1000 * pauseUs);
  }
}
