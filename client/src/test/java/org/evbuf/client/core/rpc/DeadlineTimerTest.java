package org.evbuf.client.core.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.evbuf.client.core.FakeLoop;
import org.junit.jupiter.api.Test;

class DeadlineTimerTest {
  private final class Waiting implements DeadlineTimer.Task {
    int sweeps;
    int takesMs;

    @Override
    public boolean sweep(long nowMs) {
      sweeps++;
      loop.freeze(takesMs);
      return true;
    }

    @Override
    public void close() {}
  }

  private final FakeLoop loop = new FakeLoop();
  private final DeadlineTimer timer = new DeadlineTimer(loop);

  private Waiting lastOf(int count) {
    List<Waiting> tasks = Stream.generate(Waiting::new).limit(count).toList();
    tasks.forEach(timer::add);
    return tasks.get(count - 1);
  }

  @Test
  void hundredsOfTasksAreSweptEveryPeriod() {
    Waiting task = lastOf(600);
    loop.pass(1_000);
    assertThat(task.sweeps).isEqualTo(50);
  }

  @Test
  void aFewTasksAreSweptAtOnceOnRequest() {
    Waiting task = lastOf(20);
    loop.pass(DeadlineTimer.PERIOD_MS);
    timer.sweepSoon();
    loop.pass(0);
    assertThat(task.sweeps).isEqualTo(2);
  }

  @Test
  void thousandsAreSweptADozenTimesASecondHoweverOftenNodesComeAndGo() {
    Waiting task = lastOf(10_000);
    task.takesMs = 20;
    for (long endMs = loop.nowMs() + 1_000; loop.nowMs() < endMs; loop.pass(5)) {
      timer.sweepSoon();
    }
    assertThat(task.sweeps).isBetween(12, 13);
  }

  @Test
  void soAreAFewOnAThreadThatOtherClientsKeepBusy() {
    Waiting task = lastOf(20);
    for (int ms = 0; ms < 1_000; ms += 40) {
      loop.freeze(40);
      loop.pass(0);
    }
    assertThat(task.sweeps).isBetween(9, 17);
  }
}
