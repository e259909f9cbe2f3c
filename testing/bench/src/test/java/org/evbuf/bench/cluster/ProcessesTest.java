package org.evbuf.bench.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ProcessesTest {
  @Test
  void waitsForAProcessThatRuns() throws IOException {
    Process cat = new ProcessBuilder("cat").start();
    CompletableFuture<Process> exit = Processes.exitOf(cat);
    assertThat(exit).isNotDone();

    cat.getOutputStream().close();

    assertThat(exit).succeedsWithin(Duration.ofSeconds(30)).isSameAs(cat);
  }

  @Test
  void doesNotWaitForTheNextHolderOfAnId() {
    assertThat(Processes.exitOf(new EndedWithItsIdReused())).isDone();
  }

  /** Behaves as JDK 17's does, since only root can make the kernel reuse an id at once. */
  private static final class EndedWithItsIdReused extends Process {
    @Override
    public CompletableFuture<Process> onExit() {
      return new CompletableFuture<>();
    }

    @Override
    public int waitFor() {
      return 0;
    }

    @Override
    public int exitValue() {
      return 0;
    }

    @Override
    public void destroy() {}

    @Override
    public OutputStream getOutputStream() {
      return OutputStream.nullOutputStream();
    }

    @Override
    public InputStream getInputStream() {
      return InputStream.nullInputStream();
    }

    @Override
    public InputStream getErrorStream() {
      return InputStream.nullInputStream();
    }
  }
}
