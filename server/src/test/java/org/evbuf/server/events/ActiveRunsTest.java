package org.evbuf.server.events;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.RunRecord;
import org.evbuf.protocol.RunSettings;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class ActiveRunsTest extends GroupFixture {
  @Test
  void openRunsWithoutEventsAddLittleToATick() {
    put(0, 0);
    long aloneNs = cpuOfTicksNs(50_000);
    for (long run = RUN + 1; run <= 2_048; run++) {
      propose(new Command.Configure(new RunConfig(run, SETTINGS, 1, 0, 1, false, List.of())));
    }

    assertThat(cpuOfTicksNs(50_000)).isLessThan(10 * aloneNs);
  }

  @Test
  void norDoRunsWhoseEventsOnlyWait() {
    put(0, 0);
    long aloneNs = cpuOfTicksNs(50_000);
    for (long run = RUN + 1; run <= 2_048; run++) {
      propose(new Command.Configure(new RunConfig(run, SETTINGS, 1, 0, 1, false, List.of())));
      propose(Machines.putOf(run, fragment(0, 0, "").table()));
    }

    assertThat(cpuOfTicksNs(50_000)).isLessThan(10 * aloneNs);
  }

  @Test
  void norDoTheyAddToAClaim() {
    assertRunsAddLittleTo(100_000, () -> machine.index.ready.first(Optional.empty()));
  }

  @Test
  void norToAnOffer() {
    assertRunsAddLittleTo(100_000, () -> selector.waiting(Queue.READY, Optional.empty()));
    assertThat(selector.waiting(Queue.READY, Optional.empty())).isEqualTo(2_048);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/runs-with-events-slow-every-tick.md",
      withExceptions = AssertionError.class)
  void norToAReport() {
    RunSurvey survey = new RunSurvey(machine, 1);
    assertRunsAddLittleTo(
        1_000,
        () ->
            survey.usedRuns(Set.of()).forEach(run -> survey.describe(run, 0, 0, Optional.empty())));
  }

  /** A few runs take the same path through the code as many, which a lone one doesn't. */
  private void assertRunsAddLittleTo(int times, Runnable work) {
    fill(0);
    fillRuns(RUN + 1, 4);
    work.run();
    long fewNs = cpuOfNs(times, work);
    fillRuns(5, 2_048);
    // The first call counts the runs that have changed.
    work.run();

    assertThat(cpuOfNs(times, work)).isLessThan(10 * fewNs);
  }

  @Test
  void claimsAmongManyRunsGoByTurnsAcrossHeadStarts() {
    Random random = new Random(1);
    Map<Long, Long> turnsByRun = new HashMap<>();
    for (long run = RUN + 1; run <= 200; run++) {
      RunSettings settings = SETTINGS.withHeadStartMs(1_010 * random.nextInt(4));
      propose(new Command.Configure(new RunConfig(run, settings, 1, 0, 1, false, List.of())));
      propose(Machines.putOf(run, fragment(0, 0, "").table()));
      propose(Machines.putOf(run, fragment(0, 1, "").table()));
      turnsByRun.put(run, machine.index.ready.turnMs(machine.index.find(run, 0)));
      pass(50);
    }

    while (!turnsByRun.isEmpty()) {
      assertThat(selector.waiting(Queue.READY, Optional.empty())).isEqualTo(turnsByRun.size());
      long firstMs = Collections.min(turnsByRun.values());
      assertThat(turnsByRun.remove(grant(Queue.READY).run())).isEqualTo(firstMs);
      machine.index.active.checkNext();
    }
  }

  @Test
  void aRunsFirstReadyEventCostsNoMoreAmongThousandsOfRuns() {
    long firstNs = cpuOfNs(1, () -> fillRuns(RUN + 1, 500));
    fillRuns(501, 7_500);

    assertThat(cpuOfNs(1, () -> fillRuns(7_501, 8_000))).isLessThan(8 * firstNs);
    assertThat(machine.index.ready.size(Optional.empty())).isEqualTo(7_999);
  }

  private void fillRuns(long first, long last) {
    for (long run = first; run <= last; run++) {
      propose(new Command.Configure(new RunConfig(run, SETTINGS, 1, 0, 1, false, List.of())));
      propose(Machines.putOf(run, fragment(0, 0, "").table()));
      propose(Machines.putOf(run, fragment(0, 1, "").table()));
    }
  }

  @Test
  void aRunIsCountedWhetherItIsInUseOrNot() {
    long empty = heldBytes();
    setConfig(2, false, new RunRecord.LeftOut(1, 100, 200));
    long withLeaveOut = heldBytes();
    assertThat(withLeaveOut).isGreaterThan(empty);

    fill(0);
    assertThat(heldBytes()).isEqualTo(withLeaveOut + Footprint.ofEvent(2));
    assertThat(machine.queries().heldEvents()).isOne();

    act(grant(Queue.READY), Action.Kind.DELETE);
    pass(2 * SETTINGS.retryWindowMs());
    assertThat(machine.queries().footprint().goneBytes()).isZero();
    assertThat(heldBytes()).isGreaterThan(withLeaveOut);

    put(1, 0);
    assertThat(machine.queries().heldEvents()).isOne();
  }

  @Test
  void theTimerOfAQuietRunComesOnTimeAmongThousands() {
    for (long run = RUN + 1; run <= 2_048; run++) {
      RunSettings settings =
          run == 1_000 ? SETTINGS.withIncompleteAfterMs(5_000) : SETTINGS.withIncompleteAfterMs(0);
      propose(new Command.Configure(new RunConfig(run, settings, 1, 0, 1, false, List.of())));
      propose(Machines.putOf(run, fragment(0, 0, "").table()));
    }

    assertThat(msUntil(() -> machine.queries().fillingEvents() == 2_046)).isBetween(5_000L, 5_200L);
    assertThat(machine.queries().ledger(1_000).ready()).isOne();
  }

  @Test
  void aChangeThatWasNotCountedIsFound() {
    put(0, 0);
    propose(new Command.Configure(new RunConfig(2, SETTINGS, 1, 0, 1, false, List.of())));
    assertThat(machine.queries().keptBytes()).isZero();
    machine.index.runs.get(RUN).keptBytes++;

    assertThatThrownBy(
            () -> {
              machine.queries().checkTotals();
              machine.queries().checkTotals();
            })
        .hasMessageContaining("without being counted");
  }

  private long heldBytes() {
    return machine.queries().footprint().heldBytes();
  }

  private long cpuOfTicksNs(int ticks) {
    return cpuOfNs(
        ticks,
        () -> {
          timers.due(Long.MAX_VALUE, 1000);
          machine.queries().heldEvents();
          machine.queries().unheldEvents();
        });
  }

  private static long cpuOfNs(int times, Runnable work) {
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    long startNs = threads.getCurrentThreadCpuTime();
    for (int time = 0; time < times; time++) {
      work.run();
    }
    return threads.getCurrentThreadCpuTime() - startNs;
  }
}
