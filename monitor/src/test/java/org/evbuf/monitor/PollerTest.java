package org.evbuf.monitor;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class PollerTest {
  @Test
  void aFailureIsLoggedOnceUntilAPollSucceeds() throws InterruptedException {
    PrintStream usual = System.err;
    ByteArrayOutputStream log = new ByteArrayOutputStream();
    CountDownLatch polls = new CountDownLatch(10);
    System.setErr(new PrintStream(log, true, UTF_8));
    Poller.Poll failsButOnce =
        () -> {
          polls.countDown();
          if (polls.getCount() != 5) {
            throw new IllegalStateException("the node has stopped");
          }
        };
    Poller poller = new Poller("polls", 1, failsButOnce);
    try (poller) {
      assertThat(polls.await(1, TimeUnit.MINUTES)).isTrue();
    } finally {
      System.setErr(usual);
    }
    assertThat(log.toString(UTF_8).lines())
        .filteredOn(line -> line.contains("the node has stopped"))
        .hasSize(2);
  }
}
