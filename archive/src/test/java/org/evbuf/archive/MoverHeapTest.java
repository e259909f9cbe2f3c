package org.evbuf.archive;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.evbuf.client.Fragment;
import org.evbuf.protocol.Decision;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A mover in a JVM of its own, whose heap is smaller than the file's results. */
class MoverHeapTest {
  public static void main(String[] folders) throws IOException {
    Mover.between(Path.of(folders[0]), Path.of(folders[1])).moveAll();
  }

  @Test
  void aMoverNeedsNoHeapForAllOfAFilesResults(@TempDir Path kept, @TempDir Path tape)
      throws IOException {
    Optional<Decision> decision = Optional.of(new Decision("muons", new byte[16_000]));
    Batch batch = new Batch(Events.key("muons"), 0);
    for (long event = 0; event < 3_000; event++) {
      batch.add(
          Events.event(
              Events.grant(event, 1, 1, decision), List.of(new Fragment(event, 0, new byte[1]))));
    }
    new ArchiveFolder(Events.marked(kept)).store(batch);
    Events.marked(tape);

    Process mover =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx40m",
                "-cp",
                System.getProperty("java.class.path"),
                MoverHeapTest.class.getName(),
                kept.toString(),
                tape.toString())
            .redirectErrorStream(true)
            .start();

    assertThat(new String(mover.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
        .doesNotContain("OutOfMemoryError");
    assertThat(mover.onExit().join().exitValue()).isZero();
  }
}
