package org.evbuf.protocol.net;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class BackgroundStreamTest {
  private static final String NOTICE = "evbuf: Lines dropped here, as the log stalled or failed: ";

  private final CompletableFuture<Void> reading = new CompletableFuture<>();
  private final BlockingQueue<String> read = new LinkedBlockingQueue<>();
  private final OutputStream reader =
      new OutputStream() {
        @Override
        public void write(int next) {
          throw new AssertionError("a line should come in one write");
        }

        @Override
        public void write(byte[] bytes, int offset, int length) throws IOException {
          reading.join();
          String line = new String(bytes, offset, length, UTF_8).strip();
          if (line.equals("too much")) {
            throw new IOException("No space left on device");
          }
          read.add(line);
        }
      };
  private final PrintStream log = new PrintStream(new BackgroundStream(reader), true, UTF_8);

  @Test
  void aStalledReaderGetsABoundedBacklogAndTheNumberOfTheOtherLines() throws InterruptedException {
    int lines = 100_000;
    for (int line = 0; line < lines; line++) {
      log.printf("%099d%n", line);
    }
    reading.complete(null);

    int kept = 0;
    int dropped = 0;
    while (kept + dropped < lines) {
      String line = read.take();
      if (line.startsWith(NOTICE)) {
        dropped += Integer.parseInt(line.substring(NOTICE.length()));
      } else {
        kept++;
      }
    }
    log.println("the end");
    assertThat(read.take()).isEqualTo("the end");
    assertThat(kept + dropped).isEqualTo(lines);
    assertThat(kept * 100).isBetween(LogQueue.MAX_BYTES / 4, LogQueue.MAX_BYTES);
  }

  @Test
  void aLineThatCannotBeWrittenIsCounted() throws InterruptedException {
    reading.complete(null);
    log.println("too much");
    log.println("room again");

    assertThat(read.take()).isEqualTo(NOTICE + 1);
    assertThat(read.take()).isEqualTo("room again");
  }
}
