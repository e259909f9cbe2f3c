package org.evbuf.server.events;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.List;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.RunRecord;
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
  @ExpectedToFail(
      value = "journal/bugs/runs-with-events-slow-every-tick.md",
      withExceptions = AssertionError.class)
  void norDoRunsWhoseEventsOnlyWait() {
    put(0, 0);
    long aloneNs = cpuOfTicksNs(50_000) / 100;
    for (long run = RUN + 1; run <= 2_048; run++) {
      propose(new Command.Configure(new RunConfig(run, SETTINGS, 1, 0, 1, false, List.of())));
      propose(Machines.putOf(run, fragment(0, 0, "").table()));
    }

    assertThat(cpuOfTicksNs(500)).isLessThan(10 * aloneNs);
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

  private long heldBytes() {
    return machine.queries().footprint().heldBytes();
  }

  private long cpuOfTicksNs(int ticks) {
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    long startNs = threads.getCurrentThreadCpuTime();
    for (int tick = 0; tick < ticks; tick++) {
      timers.due(Long.MAX_VALUE, 1000);
      machine.queries().heldEvents();
      machine.queries().unheldEvents();
    }
    return threads.getCurrentThreadCpuTime() - startNs;
  }
}
