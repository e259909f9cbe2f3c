package org.evbuf.warmup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.BooleanSupplier;
import org.evbuf.client.ClaimOptions;
import org.evbuf.client.EvbufClient;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.net.Credentials;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class WarmUpTest {
  private static final Duration LIMIT = Duration.ofSeconds(60);

  @Test
  void theLoadGoesAllTheWayThroughASecuredClusterBeforeAndAfterARestart() throws Exception {
    try (TemporaryCluster cluster = new TemporaryCluster()) {
      assertThat(cluster.form(3, secured(), Deadline.after(LIMIT)::passed)).isTrue();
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
  void realWorkEndsTheWarmUpBeforeItsLoadBegins() throws Exception {
    WarmUp warmUp = new WarmUp(LIMIT, Duration.ZERO);
    String log =
        logOf(
            () -> {
              warmUp.start(secured(), 3, cluster -> fail("the load began"), () -> true);
              warmUp.await();
              return null;
            });

    assertThat(log).contains("gave way to real work").doesNotContain("failed");
  }

  @Test
  void aFollowerSeesRealWorkButIdleWorkersAreNone() throws Exception {
    try (TemporaryCluster cluster = new TemporaryCluster()) {
      assertThat(cluster.form(3, Credentials.none(Role.NODE), Deadline.after(LIMIT)::passed))
          .isTrue();
      List<BooleanSupplier> worked = cluster.nodes().stream().map(WarmUp::hasWorked).toList();
      try (EvbufClient client = EvbufClient.connect(cluster.clientOptions(Role.OPERATOR))) {
        ClaimOptions claim = ClaimOptions.of(Queue.READY).withWait(Duration.ofSeconds(1));
        assertThat(client.claim(claim).join()).isEmpty();
        assertThat(worked).noneMatch(BooleanSupplier::getAsBoolean);

        // One node owns its group, one gets the payload, and the spare gets the entry alone.
        assertThat(client.put(Load.RUN, 0, 0, new byte[100]).join().saved()).isTrue();
        Deadline end = Deadline.after(LIMIT);
        while (!worked.stream().allMatch(BooleanSupplier::getAsBoolean) && !end.passed()) {
          Thread.sleep(10);
        }
        assertThat(worked).allMatch(BooleanSupplier::getAsBoolean);
      }
    }
  }

  @Test
  void aFailureEndsTheWarmUpAndIsLoggedWithoutTheTemporaryNodes() throws Exception {
    WarmUp warmUp = new WarmUp(LIMIT, Duration.ZERO);
    String log =
        logOf(
            () -> {
              warmUp.start(
                  Credentials.none(Role.NODE),
                  1,
                  cluster -> {
                    throw new IOException("planted");
                  },
                  () -> false);
              warmUp.await();
              return null;
            });

    assertThat(warmUp.running()).isFalse();
    assertThat(log).contains("The warm-up failed", "planted").doesNotContain("Serving");
  }

  @Test
  void theLoadGoesAllTheWayThroughASecuredGateway() throws Exception {
    try (TemporaryCluster cluster = new TemporaryCluster()) {
      assertThat(cluster.form(1, secured(), Deadline.after(LIMIT)::passed)).isTrue();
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
    return Credentials.inMemory(true).get(Role.NODE);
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
