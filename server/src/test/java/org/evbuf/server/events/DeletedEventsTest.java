package org.evbuf.server.events;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evbuf.protocol.Action.Kind.DELETE;
import static org.evbuf.protocol.Action.Kind.KEEP;
import static org.evbuf.protocol.Action.Kind.RENEW;
import static org.evbuf.protocol.Queue.KEPT;
import static org.evbuf.protocol.Queue.READY;

import java.util.List;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Grant;
import org.evbuf.protocol.Ledger;
import org.evbuf.protocol.RunSettings;
import org.junit.jupiter.api.Test;

/** What is remembered of a deleted event, for how long, and how the ledger counts it. */
class DeletedEventsTest extends GroupFixture {
  @Test
  void deleteFreesThePayloadsButRetriesAreStillCompared() {
    put(0, 0, "first");
    delete(0);
    pass(SETTINGS.retryWindowMs());
    assertThat(machine.payloads().storedBytes()).isZero();
    assertThat(put(0, 0, "first")).isEqualTo(Answer.SAVED);
    assertThat(put(0, 0, "other")).isEqualTo(Answer.CONFLICT);
  }

  @Test
  void putAfterTheWindowIsFinishedAndBeginsNothing() {
    delete(0);
    passWindow();
    changeOwner(0);
    assertThat(put(0, 0)).isEqualTo(Answer.FINISHED);
    assertThat(ledger().begun()).isOne();
    assertThat(put(1, 0)).isEqualTo(Answer.SAVED);
  }

  @Test
  void aFewFarApartNumbersTakeLittleMemory() {
    for (long event = 0; event < 16; event++) {
      delete(event << 32);
    }
    passWindow();
    assertThat(machine.queries().footprint().heapBytes()).isLessThan(1_500);
  }

  @Test
  void afterTheWindowADeleteIsFinishedAndARenewalStale() {
    Grant grant = delete(0);
    passWindow();
    assertThat(act(grant, DELETE)).isEqualTo(Answer.FINISHED);
    assertThat(act(grant, RENEW)).isEqualTo(Answer.STALE_TOKEN);
  }

  @Test
  void lackOfMemoryShrinksTheWindowButNotBelowItsFloor() {
    delete(0);
    pass(RunSettings.SHRUNKEN_RETRY_WINDOW_MS);
    timers.due(0, 0).forEach(this::propose);
    assertThat(put(0, 0)).isEqualTo(Answer.SAVED);
    delete(1);
    pass(1_000);
    timers.due(0, 0).forEach(this::propose);
    assertThat(put(0, 0)).isEqualTo(Answer.FINISHED);
    assertThat(put(1, 0)).isEqualTo(Answer.SAVED);
  }

  @Test
  void closedRunRetiresAfterItsLastWindowAndKeepsItsLedger() {
    delete(0);
    setConfig(2, true);
    assertThat(machine.queries().activeRuns()).containsExactly(RUN);
    passWindow();
    assertThat(machine.queries().activeRuns()).isEmpty();
    assertThat(ledger()).isEqualTo(new Ledger(1, 0, 0, 0, 0, 0, 1, 0, 0, 0));
  }

  @Test
  void retiredRunCannotTellWhatCameBetweenItsEnds() {
    delete(2);
    delete(4);
    setConfig(2, true);
    passWindow();
    assertThat(List.of(put(2, 0), put(4, 0))).containsOnly(Answer.FINISHED);
    assertThat(put(3, 0)).isEqualTo(Answer.TOO_LATE);
    assertThat(List.of(put(1, 0), put(5, 0))).containsOnly(Answer.RUN_CLOSED);
  }

  @Test
  void retiredRunWithoutAGapKnowsThatEveryEventFinished() {
    delete(2);
    delete(3);
    delete(4);
    setConfig(2, true);
    passWindow();
    assertThat(put(3, 0)).isEqualTo(Answer.FINISHED);
  }

  @Test
  void ledgerCountsEachEventOnceOnAnyOwner() {
    delete(0);
    fill(1, 2, 3, 4);
    for (int kept = 0; kept < 3; kept++) {
      act(grant(READY), KEEP);
    }
    act(grant(KEPT), DELETE);
    grant(KEPT);
    grant(READY);
    put(5, 0);
    put(6, 0);
    propose(new Command.MarkSpan(RUN, 5, 5));
    Ledger expected = new Ledger(7, 1, 1, 1, 2, 0, 1, 1, 1, 0);
    assertThat(ledger()).isEqualTo(expected);
    changeOwner(0);
    assertThat(ledger()).isEqualTo(expected);
  }

  /** Completes the event, and deletes it as a filter. */
  private Grant delete(long number) {
    fill(number);
    Grant grant = grant(READY);
    act(grant, DELETE);
    return grant;
  }

  private void passWindow() {
    pass(SETTINGS.retryWindowMs() + 10_000);
  }
}
