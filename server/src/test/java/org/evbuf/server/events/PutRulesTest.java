package org.evbuf.server.events;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evbuf.protocol.Queue.READY;

import java.util.Arrays;
import java.util.List;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Grant;
import org.evbuf.protocol.Incomplete;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.RunRecord;
import org.evbuf.protocol.RunSettings;
import org.junit.jupiter.api.Test;

/** What a put is answered, and when its event is ready. */
class PutRulesTest extends GroupFixture {
  @Test
  void identicalRetryIsSavedAndStoresNothingMore() {
    assertThat(put(0, 0, "value")).isEqualTo(Answer.SAVED);
    assertThat(put(0, 0, "value")).isEqualTo(Answer.SAVED);
    assertThat(machine.payloads().storedBytes()).isEqualTo(5);
    assertThat(event(0).state).isEqualTo(EventState.FILLING);
  }

  @Test
  void anotherValueConflictsAndTheFirstStays() {
    put(0, 0, "first");
    assertThat(put(0, 0, "other")).isEqualTo(Answer.CONFLICT);
    assertThat(put(0, 0, "")).isEqualTo(Answer.CONFLICT);
    assertThat(put(0, 0, "first")).isEqualTo(Answer.SAVED);
  }

  @Test
  void onlyAPutThatWouldStoreSomethingNeedsAnEntry() {
    put(0, 0, "first");
    assertThat(settled(0, 0, "first")).isEqualTo(Answer.SAVED);
    assertThat(settled(0, 0, "other")).isEqualTo(Answer.CONFLICT);
    assertThat(settled(0, 1, "first")).isNull();
    assertThat(settled(1, 0, "first")).isNull();
  }

  @Test
  void eventIsReadyWithItsLastFragment() {
    put(0, 1);
    assertThat(claim(1, 8)).isEmpty();
    put(0, 0);
    assertGrant(0, Incomplete.NO, List.of(), List.of());
  }

  @Test
  void eventsAreOfferedInTheOrderThatTheyWereCompleted() {
    put(0, 0);
    fill(2, 1);
    put(0, 1);
    assertThat(claim(1, 8)).containsExactly(2L, 1L, 0L);
  }

  @Test
  void markTakesOnlyTheFillingEventsOfItsSpan() {
    fill(1);
    put(2, 0);
    put(4, 0);
    assertThat(propose(new Command.MarkSpan(RUN, 0, 3))).isEqualTo(new Reply.Count(1));
    assertGrant(1, Incomplete.NO, List.of(), List.of());
    assertGrant(2, Incomplete.MARKED, List.of(1), List.of());
    assertThat(claim(1, 8)).isEmpty();
  }

  @Test
  void fragmentThatAnEventWentOnWithoutIsRefused() {
    put(0, 0);
    propose(new Command.MarkSpan(RUN, 0, 0));
    assertThat(put(0, 1)).isEqualTo(Answer.EVENT_CLOSED);
    assertThat(put(0, 0)).isEqualTo(Answer.SAVED);
  }

  @Test
  void eventTimesOutAfterTheRunsFillingTime() {
    put(0, 1);
    pass(FILL_MS);
    assertThat(claim(1, 8)).isEmpty();
    pass(50);
    assertGrant(0, Incomplete.TIMED_OUT, List.of(0), List.of());
  }

  @Test
  void fullBufferGivesNothingUpByDefault() {
    setSettings(RunSettings.of(2));
    put(0, 0);
    assertThat(marksAfter(3_600_000, 1000)).isEmpty();
  }

  @Test
  void fullAfterMarksOldEventsOfANearlyFullGroupThatHasNoneReady() {
    setSettings(RunSettings.of(2).withFullAfterMs(30_000));
    put(7, 0);
    assertThat(marksAfter(29_000, 1000)).isEmpty();
    put(6, 0);
    assertThat(marksAfter(2_000, 849)).isEmpty();
    assertThat(marksAfter(1_000, 850)).as("for a fill that may be stale").isEmpty();
    marksAfter(2_500, 850).forEach(this::propose);
    assertThat(event(6).state).isEqualTo(EventState.FILLING);

    assertThat(marksAfter(60_000, 1000)).isEmpty();
    assertGrant(7, Incomplete.SPACE, List.of(1), List.of());
    marksAfter(0, 1000).forEach(this::propose);
    assertGrant(6, Incomplete.SPACE, List.of(1), List.of());
  }

  private void setSettings(RunSettings settings) {
    propose(
        new Command.Configure(
            new RunConfig(RUN, settings.withRangeWidth(64), 1, 0, 2, false, List.of())));
  }

  private List<Command> marksAfter(int ms, int fillPermille) {
    localMs += ms;
    propose(new Command.Tick());
    return timers.due(Long.MAX_VALUE, fillPermille).stream()
        .filter(Command.MarkOldest.class::isInstance)
        .toList();
  }

  @Test
  void leftOutSubdetectorIsNotAwaitedWithinItsSpan() {
    put(0, 0);
    setConfig(2, false, new RunRecord.LeftOut(1, 0, 1));
    put(1, 0);
    put(2, 0);
    assertGrant(0, Incomplete.LEFT_OUT, List.of(), List.of(1));
    assertGrant(1, Incomplete.LEFT_OUT, List.of(), List.of(1));
    assertThat(claim(1, 8)).isEmpty();
  }

  @Test
  void closingLetsFillingEventsGoOn() {
    put(0, 0);
    setConfig(2, true);
    assertGrant(0, Incomplete.RUN_CLOSED, List.of(1), List.of());
  }

  @Test
  void closedRunBeginsNoEventButStillComparesRetries() {
    put(0, 0);
    setConfig(2, true);
    assertThat(put(1, 0)).isEqualTo(Answer.RUN_CLOSED);
    assertThat(put(0, 0)).isEqualTo(Answer.SAVED);
  }

  @Test
  void olderConfigChangeNothing() {
    setConfig(3, false);
    setConfig(2, true);
    assertThat(machine.queries().config(RUN)).isEqualTo(config(3, false));
  }

  @Test
  void closedRunNeverOpensAgain() {
    setConfig(2, true);
    setConfig(3, false);
    assertThat(put(0, 0)).isEqualTo(Answer.RUN_CLOSED);
  }

  @Test
  void manyFillingEventsAreClosedInSteps() {
    Timers inFours = new Timers(machine, 4);
    for (long number = 0; number < 6; number++) {
      put(number, 0);
    }
    propose(inFours.stepToward(config(2, true)));
    assertThat(inFours.stepToward(config(2, true))).isNull();
    assertGrant(0, Incomplete.RUN_CLOSED, List.of(1), List.of());
    assertThat(claim(1, 8)).containsExactly(1L, 2L, 3L);
  }

  private Answer settled(long number, int subdetector, String value) {
    return machine.queries().settledAnswer(RUN, fragment(number, subdetector, value).rows(), 0);
  }

  private void assertGrant(
      long number, Incomplete reason, List<Integer> missing, List<Integer> leftOut) {
    Grant grant = grant(READY);
    assertThat(grant.event()).isEqualTo(number);
    assertThat(grant.incomplete()).isEqualTo(reason);
    assertThat(Arrays.stream(grant.missing()).boxed().toList()).isEqualTo(missing);
    assertThat(Arrays.stream(grant.leftOut()).boxed().toList()).isEqualTo(leftOut);
  }
}
