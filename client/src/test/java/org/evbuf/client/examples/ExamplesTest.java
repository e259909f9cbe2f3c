package org.evbuf.client.examples;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.stream.LongStream;
import org.evbuf.client.EvbufClient;
import org.evbuf.protocol.Ledger;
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

  @ParameterizedTest
  @ValueSource(strings = {"Readout", "Worker", "Archiver"})
  void theManualQuotesThem(String example) throws IOException {
    String source =
        Files.readString(Path.of("src/test/java/org/evbuf/client/examples", example + ".java"));
    String body = source.substring(source.indexOf("    try ("), source.lastIndexOf("\n  }"));
    assertThat(Files.readString(Path.of("../docs/client.md"))).contains(body.stripIndent());
  }
}
