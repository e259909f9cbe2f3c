package org.evbuf.server.events;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Optional;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.Queue;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Where a broken farm and deadly events look alike. */
class QuarantineDoubtTest extends GroupFixture {
  private static final String BUG = "journal/bugs/quarantine-errs-both-ways.md";

  @Test
  @ExpectedToFail(value = BUG, withExceptions = AssertionError.class)
  void aFarmThatBreaksOnARunsLastTwoEventsQuarantinesNeither() {
    fill(0, 1, 2);
    claim(1, 3);
    act(1, Action.Kind.RELEASE);
    act(2, Action.Kind.RELEASE);
    act(0, Action.Kind.DELETE);
    for (int turn = 0; turn < 40 && ledger().quarantined() == 0; turn++) {
      failNext(1 + turn % 3);
    }
    assertThat(ledger().quarantined()).isZero();
  }

  @Test
  @ExpectedToFail(value = BUG, withExceptions = AssertionError.class)
  void fourEventsThatKillTheirWorkersInAQuietBufferGoToQuarantine() {
    fill(0, 1, 2, 3, 4);
    claim(1, 1);
    act(0, Action.Kind.DELETE);
    for (int worker = 1; worker <= 4 * 25 && ledger().quarantined() < 4; worker++) {
      failNext(worker);
    }
    assertThat(ledger().quarantined()).isEqualTo(4);
  }

  private void failNext(long worker) {
    msUntil(() -> selector.waiting(Queue.READY, Optional.empty()) > 0);
    act(claim(worker, 1).get(0), Action.Kind.RELEASE);
  }
}
