package org.evbuf.client.examples;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.stream.LongStream;
import org.evbuf.client.EvbufClient;
import org.evbuf.client.Verdict;
import org.evbuf.client.WorkOptions;
import org.evbuf.client.WorkerLoop;
import org.evbuf.protocol.Ledger;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.RunSettings;
import org.evbuf.testkit.LocalCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ExamplesTest {
  private static final int EVENTS = 200;

  @Test
  @Timeout(120)
  void togetherTheyFilterAndArchiveARun(@TempDir Path folder) throws Exception {
    try (LocalCluster cluster = LocalCluster.start(folder, 3);
        EvbufClient operator = EvbufClient.connect(cluster.address(0))) {
      String seeds = String.join(",", cluster.addresses());
      operator.admin().openRun(1, RunSettings.of(2)).join();
      for (int subdetector = 0; subdetector < 2; subdetector++) {
        Readout.readOut(seeds, 1, subdetector, EVENTS, event -> new byte[] {(byte) (event % 10)});
      }

      CountDownLatch filtered = new CountDownLatch(EVENTS);
      Worker.filter(
          seeds,
          fragments -> {
            filtered.countDown();
            return fragments.get(1).value()[0] == 0;
          },
          filtered);
      List<String> tape = new ArrayList<>();
      Archiver.archive(
          seeds,
          (grant, fragments) -> tape.add(grant.stream() + grant.event() + ":" + fragments.size()),
          () -> tape.size() < EVENTS / 10);

      assertThat(tape)
          .containsExactlyInAnyOrderElementsOf(
              LongStream.range(0, EVENTS / 10).mapToObj(i -> "muons" + 10 * i + ":2").toList());
      assertThat(operator.admin().ledger(1).join())
          .isEqualTo(new Ledger(EVENTS, 0, 0, 0, 0, 0, 180, 20, 0, 0));
    }
  }

  @Test
  @Timeout(120)
  void theReadoutResendsWhatIsRefused(@TempDir Path folder) throws Exception {
    try (LocalCluster cluster = LocalCluster.start(folder, 1);
        EvbufClient operator = EvbufClient.connect(cluster.address(0))) {
      operator.admin().openRun(1, RunSettings.of(1)).join();
      // Together they overfill the node, and nothing takes events out until a put is refused.
      FutureTask<Void> readout =
          new FutureTask<>(
              () -> {
                Readout.readOut(cluster.address(0), 1, 0, 600, event -> new byte[256 << 10]);
                return null;
              });
      new Thread(readout).start();
      while (operator.admin().summary(1).join().refused().full() == 0) {
        Thread.sleep(100);
      }
      WorkerLoop worker = operator.work(WorkOptions.of(Queue.READY, 4), claim -> Verdict.DELETE);
      readout.get();
      worker.stop().join();
      assertThat(operator.admin().ledger(1).join().begun()).isEqualTo(600);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"Readout", "Worker", "Archiver"})
  void theManualQuotesThem(String example) throws IOException {
    String source =
        Files.readString(Path.of("src/test/java/org/evbuf/client/examples", example + ".java"));
    String body = source.substring(source.indexOf("    try ("), source.lastIndexOf("\n  }"));
    assertThat(Files.readString(Path.of("../docs/client.md"))).contains(body.stripIndent());
  }
}
