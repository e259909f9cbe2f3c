package org.evbuf.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.evbuf.protocol.RunSettings;

/** Lets seeded threads call a source in a backlog, closes it among them, and checks the record. */
record RandomCallers(int slots, int threads, int seed) {
  static final List<RandomCallers> ALL =
      List.of(
          new RandomCallers(1, 2, 100),
          new RandomCallers(8, 16, 200),
          new RandomCallers(8, 1, 300),
          new RandomCallers(32, 4, 400));

  private static final int VERDICTS = 300;
  private static final int EVENTS = 1_000;
  private static final int LEASE_MS = 600_000;

  /** {@code command} starts a source's driver. */
  void check(Site site, int run, List<String> command, Map<String, String> environment)
      throws Exception {
    site.operator.admin().openRun(run, RunSettings.of(1)).join();
    LongStream.range(0, EVENTS)
        .mapToObj(event -> site.operator.put(run, event, 0, new byte[1]))
        .toList()
        .forEach(put -> assertThat(put.join().saved()).isTrue());
    try (Driver source = Driver.start(command, environment, run, slots, LEASE_MS, LEASE_MS)) {
      for (int thread = 0; thread < threads; thread++) {
        source.send("roam", seed + thread);
      }
      source.await("outcome", VERDICTS);
      assertThat(source.finish()).as("%s. %s", this, source.lastLines()).isZero();
      assertWithinSlots(source.lines(""));
      assertThat(source.lines("accepted")).doesNotHaveDuplicates();
      assertThat(source.lines("outcome"))
          .containsExactlyInAnyOrderElementsOf(
              source.lines("begin").stream().map(event -> event + " OK").toList());
      assertThat(site.operator.admin().ledger(run).join().deleted())
          .isEqualTo(source.lines("accepted").size());
      // A claim that it had left would outlast the test's timeout.
      while (site.operator.admin().ledger(run).join().claimed() > 0) {
        Thread.sleep(10);
      }
    }
  }

  private void assertWithinSlots(List<String> lines) {
    int inHand = 0;
    for (String line : lines) {
      assertThat(line).doesNotContain("Exception", "Traceback");
      inHand += line.startsWith("begin ") ? 1 : line.startsWith("end ") ? -1 : 0;
      assertThat(inHand).as("events in hand, with %s", this).isLessThanOrEqualTo(slots);
    }
  }
}
