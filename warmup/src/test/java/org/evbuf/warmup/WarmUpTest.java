package org.evbuf.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.net.Credentials;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WarmUpTest {
  private static final Duration LIMIT = Duration.ofSeconds(60);

  @TempDir Path folder;

  @Test
  void theLoadGoesAllTheWayThroughASecuredClusterBeforeAndAfterARestart() throws Exception {
    try (TemporaryCluster cluster = new TemporaryCluster()) {
      cluster.form(3, secured(), Deadline.after(LIMIT));
      assertThat(cluster.clientOptions(Role.READOUT).credentials().tls()).isTrue();
      try (Load load = new ClientLoad(cluster)) {
        finishMore(load);
        cluster.restartOne();
        finishMore(load);
      }
      cluster.checkRunning();
    }
  }

  @Test
  void aFailureEndsTheWarmUpAndIsLoggedWithoutTheTemporaryNodes() throws Exception {
    WarmUp warmUp = new WarmUp(LIMIT);
    String log =
        logOf(
            () -> {
              warmUp.start(
                  Credentials.none(Role.NODE),
                  1,
                  cluster -> {
                    throw new IOException("planted");
                  },
                  () -> 0);
              warmUp.await();
              return null;
            });

    assertThat(warmUp.running()).isFalse();
    assertThat(log).contains("The warm-up failed", "planted").doesNotContain("Serving");
  }

  @Test
  void theLoadGoesAllTheWayThroughASecuredGateway() throws Exception {
    try (TemporaryCluster cluster = new TemporaryCluster()) {
      cluster.form(1, secured(), Deadline.after(LIMIT));
      try (Load load = new GatewayLoad(cluster)) {
        finishMore(load);
      }
    }
  }

  private static void finishMore(Load load) throws IOException, InterruptedException {
    long goal = load.finished() + 500;
    for (Deadline end = Deadline.after(LIMIT); load.finished() < goal && !end.passed(); ) {
      load.run(Duration.ofMillis(100));
    }
    assertThat(load.finished()).isGreaterThanOrEqualTo(goal);
  }

  private Credentials secured() throws IOException {
    Credentials.generate(folder, true, List.of());
    return Credentials.load(Credentials.fileOf(folder, Role.NODE));
  }

  private static String logOf(Callable<?> task) throws Exception {
    PrintStream original = System.err;
    ByteArrayOutputStream log = new ByteArrayOutputStream();
    System.setErr(new PrintStream(log, true, StandardCharsets.UTF_8));
    try {
      task.call();
    } finally {
      System.setErr(original);
    }
    return log.toString(StandardCharsets.UTF_8);
  }
}
