package org.evbuf.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.RunSettings;
import org.evbuf.testkit.LocalCluster;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** What a writer promises, in every language. Its driver takes {@code put EVENT BYTES}. */
@Timeout(300)
class WriterScenariosTest {
  private static final AtomicInteger RUNS = new AtomicInteger();
  private static Site site;
  private static Map<String, String> environment;

  @BeforeAll
  static void start(@TempDir Path folder) throws Exception {
    site = new Site(LocalCluster.start(folder, 3));
    environment = site.driverEnvironment(Role.READOUT);
  }

  @AfterAll
  static void stop() {
    site.close();
  }

  @ParameterizedTest
  @EnumSource
  void eachFragmentGetsItsOwnOutcome(Language language) throws Exception {
    int run = RUNS.incrementAndGet();
    site.operator.admin().openRun(run, RunSettings.of(1)).join();
    assertThat(site.operator.put(run, 2, 0, new byte[1]).join().saved()).isTrue();
    try (Driver writer = Driver.start(language, "writer", environment, run)) {
      writer.send("put", 1, 100);
      writer.send("put", 2, 100);
      assertThat(writer.await("outcome", 2)).containsExactlyInAnyOrder("1 SAVED", "2 CONFLICT");
      assertThat(writer.finish()).isZero();
    }
  }
}
