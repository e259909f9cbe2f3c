package org.evbuf.bench.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.evbuf.bench.workload.Workload.Theft;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class ThiefTest {
  @Test
  void victimsShareNoCoreWithEachOtherOrTheRest() {
    Cores given = new Cores(List.of(4, 5, 6, 7, 12, 13, 14, 15, 16));

    assertThat(given.setApart(2, 3))
        .map(Cores::list)
        .containsExactly("4,5", "6,7", "12,13,14,15,16");
    assertThatThrownBy(() -> given.setApart(9, 30)).hasMessageContaining("there are only 9");
  }

  @Test
  void victimsAreRobbedInTurn() {
    Theft theft = new Theft(0.8, 9, 20, 2.5);

    assertThat(IntStream.range(0, 7).filter(place -> theft.isOn(place, 1)))
        .containsExactly(0, 5, 6);
    assertThat(IntStream.range(0, 7).filter(place -> theft.isOn(place, 29.5)))
        .containsExactly(1, 2, 3);
  }

  @Test
  void itRunsInRealTimeOnTheGivenCoreUntilItIsEnded() throws Exception {
    assumeTrue(
        new ProcessBuilder("chrt", "--fifo", "1", "true").start().waitFor() == 0, "needs root");
    Cores one = new Cores(Cores.allowed().numbers().subList(0, 1));
    Thief thief = new Thief();
    try {
      thief.begin(one, new Theft(0.1, 1, 1, 0), 0);
      while (thief.stolenMs() < 5) {
        Thread.sleep(10);
      }

      assertThat(realTimeThreads()).map(Cores::allowedTo).containsExactly(one);
    } finally {
      thief.end();
    }
    while (!realTimeThreads().isEmpty()) {
      Thread.sleep(10);
    }
  }

  private static List<Path> realTimeThreads() throws IOException {
    String self = Long.toString(ProcessHandle.current().pid());
    Process ps = new ProcessBuilder("ps", "-Lo", "cls=,tid=", "-p", self).start();
    try (var output = ps.inputReader()) {
      return output
          .lines()
          .map(Jvm::words)
          .filter(words -> words.get(0).equals("FF"))
          .map(words -> Path.of("/proc/self/task", words.get(1)))
          .toList();
    }
  }
}
