package org.evbuf.bench.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class SignallerTest {
  private Process spinner;
  private Signaller signaller;

  @BeforeEach
  void start() throws IOException {
    spinner = new ProcessBuilder("sh", "-c", "while :; do :; done").start();
    signaller = new Signaller(spinner);
  }

  @AfterEach
  void stop() {
    spinner.destroyForcibly().onExit().join();
    signaller.close();
  }

  private boolean stopped() throws IOException {
    return Files.readString(Path.of("/proc/" + spinner.pid() + "/stat")).contains(") T ");
  }

  private void await(boolean stopped) throws IOException, InterruptedException {
    while (stopped() != stopped) {
      Thread.sleep(1);
    }
  }

  @Test
  void aProcessThatIsHeldToPartOfACoreStopsAndGoesOn() throws Exception {
    signaller.slowDown(0.05);

    await(true);
    await(false);
    await(true);
    assertThat(spinner.isAlive()).isTrue();
  }

  @Test
  void aThrottleNeverEndsAPause() throws Exception {
    signaller.setPaused(true);
    await(true);
    signaller.slowDown(null);

    for (int look = 0; look < 100; look++) {
      Thread.sleep(1);
      assertThat(stopped()).isTrue();
    }
    signaller.setPaused(false);
    await(false);
  }
}
