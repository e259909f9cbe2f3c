package org.evbuf.server.events;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.evbuf.protocol.RunSettings;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What tiny events really take once a broken farm has failed on them, in a JVM of its own. */
class IndexHeapTest {
  private static final int EVENTS = 200_000;

  /** Prints the heap that they take, over what they are charged. */
  public static void main(String[] spacing) {
    Run run = new Run(1, null);
    run.setConfig(new RunConfig(1, RunSettings.of(1), 1, 0, 0, false, List.of()));
    long beforeBytes = usedBytes();
    for (long nth = 0; nth < EVENTS; nth++) {
      Event event = new Event(run, nth * Long.parseLong(spacing[0]), 0, true);
      for (int worker = 1; worker <= 8; worker++) {
        event.failures = event.failures.plus(worker, 1, false);
      }
      run.events.add(event);
    }
    long takenBytes = usedBytes() - beforeBytes;
    System.out.println((double) takenBytes / Footprint.of(run).heldBytes());
  }

  private static long usedBytes() {
    System.gc();
    return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
  }

  /** A fifth of the heap lies beyond the index's limit. */
  @ParameterizedTest
  @ValueSource(strings = {"1", "1000"})
  void eventsThatEveryWorkerFailsOnTakeLittleMoreThanTheirCharge(String spacing)
      throws IOException {
    Process jvm =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx300m",
                "-XX:+UseSerialGC",
                "-XX:MarkSweepDeadRatio=0",
                "-cp",
                System.getProperty("java.class.path"),
                IndexHeapTest.class.getName(),
                spacing)
            .start();
    assertThat(Double.parseDouble(new String(jvm.getInputStream().readAllBytes(), UTF_8)))
        .isBetween(0.8, 1.15);
  }
}
