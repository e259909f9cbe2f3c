package org.evbuf.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.util.internal.ThreadExecutorMap;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.evbuf.client.ClientOptions;
import org.evbuf.client.ClientThreads;
import org.evbuf.testkit.LocalCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WatchdogTest {
  @Test
  void theLossOfTheClientsThreadEndsTheProcessWithAFailure(@TempDir Path folder)
      throws IOException {
    CompletableFuture<Integer> code = new CompletableFuture<>();
    try (LocalCluster cluster = LocalCluster.start(folder, 1)) {
      ClientThreads thread = new Watchdog(code::complete).clientThread();
      thread
          .connect(ClientOptions.of(cluster.addresses()))
          .put(
              1,
              1,
              0,
              new byte[1],
              refusal -> {
                var unused = ThreadExecutorMap.currentExecutor().shutdownGracefully();
              });
      assertThat(code).succeedsWithin(Duration.ofMinutes(1)).isEqualTo(Exit.FAILED);
    }
  }
}
