package org.evbuf.archive;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** What an archiver allows itself to hold while its disk stalls fits the manual's heap. */
@Tag("slow")
class ArchiverHeapTest {
  /** Just over one of the collector's regions, so each takes two. */
  private static final int FRAGMENT_BYTES = 1_060_000;

  @Test
  void fragmentsOfTheWorstSizeFit() throws Exception {
    Process holder =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:+UseG1GC",
                "-Xmx768m",
                "-cp",
                System.getProperty("java.class.path"),
                ArchiverHeapTest.class.getName())
            .redirectErrorStream(true)
            .start();
    assertThat(new String(holder.getInputStream().readAllBytes(), UTF_8)).contains("Holds");
    assertThat(holder.waitFor()).isZero();
  }

  public static void main(String[] arguments) {
    long heapBytes = Runtime.getRuntime().maxMemory();
    long fileBytes = ArchiveOptions.of(Path.of("kept")).within(heapBytes).fileBytes();
    long mostBytes = ArchiveOptions.mostHeldBytes(fileBytes, heapBytes);
    List<byte[]> held = new ArrayList<>(List.of(new byte[64 << 20]));
    for (long bytes = 0; bytes < mostBytes; bytes += FRAGMENT_BYTES) {
      held.add(new byte[FRAGMENT_BYTES]);
    }
    System.out.println("Holds " + held.size());
  }
}
