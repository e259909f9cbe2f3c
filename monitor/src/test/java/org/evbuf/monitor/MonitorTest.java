package org.evbuf.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class MonitorTest {
  @Test
  void aFreezeBeforeItsDisplayDoesNotRedateAnAnswer() throws InterruptedException {
    ModelCluster cluster = new ModelCluster(3);
    StatusPage.Source source =
        new StatusPage.Monitored(
            new Monitor(() -> CompletableFuture.completedFuture(cluster.status()), () -> 0));
    long askedMs = System.currentTimeMillis();
    source.next();
    long answeredMs = System.currentTimeMillis();
    Thread.sleep(50);
    assertThat(source.dateMs()).isBetween(askedMs, answeredMs);
  }
}
