package org.evbuf.server.admission;

import static org.assertj.core.api.Assertions.assertThat;

import org.evbuf.protocol.Fragments;
import org.evbuf.protocol.Request;
import org.evbuf.server.session.ClientSession;
import org.evbuf.server.support.Ticks;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node that saves at a fixed rate, under a trigger that is some times faster. */
class LoadWarningTest {
  private static final int DEADLINE_MS = 5_000;

  /** When a client first asks about a late put, which is the earliest that it can be shed. */
  private static final int SHED_MS = 3_000;

  private static final int SPREAD_MS = 150;

  @ParameterizedTest
  @ValueSource(doubles = {1.1, 1.5, 2, 2.5})
  void itRisesAfterOrdinaryWaitsAndBeforeAnyPutCouldBeShed(double times) {
    LoadWarning warning = new LoadWarning();
    ClientSession session = new ClientSession(null, null);
    long nowMs = 0;
    while (!warning.raised() && nowMs < 60_000) {
      nowMs += Ticks.TICK_MS;
      int waitedMs = (int) (nowMs * (1 - 1 / times));
      Request.Age age = new Request.Age(waitedMs, DEADLINE_MS - waitedMs);
      Request.Put put = new Request.Put(1, 1, Fragments.NONE, age);
      warning.sample(new ArrivedPut(session, put, reply -> {}, nowMs), nowMs);
      warning.tick(nowMs);
    }
    assertThat(nowMs * (times - 1)).as("the longest wait if it stopped now").isGreaterThan(1_000);
    assertThat((nowMs + SPREAD_MS) * (times - 1)).as("the last put's wait").isLessThan(SHED_MS);
  }
}
