package org.evbuf.server.events;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Optional;
import java.util.stream.LongStream;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.Queue;
import org.junit.jupiter.api.Test;

/** A farm fails on all that is left, so a broken farm and deadly events look alike. */
class QuarantineDoubtTest extends GroupFixture {
  private static final int MINUTE_MS = 60_000;

  @Test
  void eventsPassForDeadlyIfAWorkerFinishedAnotherAfterItFailedOnThem() {
    assertThat(msUntilAllAreQuarantined(2, true)).isLessThan(5 * MINUTE_MS);
  }

  @Test
  void otherwiseTheFarmPassesForBrokenAndTheyGoToQuarantineAfterAnHour() {
    assertThat(msUntilAllAreQuarantined(4, false)).isBetween(30L * MINUTE_MS, 120L * MINUTE_MS);
  }

  private long msUntilAllAreQuarantined(int events, boolean finishedLater) {
    fill(LongStream.rangeClosed(0, events).toArray());
    claim(1, finishedLater ? events + 1 : 1);
    if (finishedLater) {
      LongStream.rangeClosed(1, events).forEach(event -> act(event, Action.Kind.RELEASE));
    }
    act(0, Action.Kind.DELETE);
    long startMs = localMs;
    for (int turn = 0; turn < 1000 && ledger().quarantined() < events; turn++) {
      msUntil(() -> selector.waiting(Queue.READY, Optional.empty()) > 0);
      act(claim(1 + turn % 3, 1).get(0), Action.Kind.RELEASE);
    }
    assertThat(ledger().quarantined()).isEqualTo(events);
    return localMs - startMs;
  }
}
