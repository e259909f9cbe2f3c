package org.evbuf.server.capacity;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.stream.LongStream;
import org.evbuf.protocol.Runs;
import org.junit.jupiter.api.Test;

class SupplyHistoryTest {
  private final SupplyHistory history = new SupplyHistory();

  @Test
  void aRepeatedQuerySeesEachChange() {
    assertThat(history.lastOfAnyMs(Runs.ALL, 10)).isEqualTo(SupplyHistory.NEVER);
    history.add(1, 10, 100);
    history.add(2, 20, 200);
    assertThat(history.lastOfAnyMs(Runs.ALL, 10)).isEqualTo(100);
    assertThat(history.lastOfAnyMs(Runs.ALL, 20)).isEqualTo(200);
    assertThat(history.lastOfAnyMs(new Runs(1, 1), 20)).isEqualTo(100);

    assertThat(history.forgetBefore(150)).isTrue();
    assertThat(history.lastOfAnyMs(Runs.ALL, 10)).isEqualTo(SupplyHistory.NEVER);
  }

  /** It takes milliseconds, where a pass for each run would make billions of steps. */
  @Test
  void askingForEachOfManyRunsTakesOnePass() {
    int runs = 50_000;
    LongStream.rangeClosed(1, runs).forEach(run -> history.add(run, 0, run));
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    long limitNs = threads.getCurrentThreadCpuTime() + Duration.ofSeconds(5).toNanos();

    for (int run = 0; run < runs; run++) {
      assertThat(history.lastOfAnyMs(Runs.ALL, 0)).isEqualTo(runs);
      assertThat(threads.getCurrentThreadCpuTime()).isLessThan(limitNs);
    }
  }
}
