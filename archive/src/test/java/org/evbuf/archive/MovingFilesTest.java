package org.evbuf.archive;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.AnnotatedElementContext;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.io.TempDirFactory;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An archive goes to another file system while it is being filled. */
class MovingFilesTest {
  private static final int FILES = 200;

  @TempDir Path kept;

  @TempDir(factory = InMemory.class)
  Path tape;

  static final class InMemory implements TempDirFactory {
    @Override
    public Path createTempDirectory(AnnotatedElementContext element, ExtensionContext extension)
        throws IOException {
      return Files.createTempDirectory(Path.of("/dev/shm"), "evbuf");
    }
  }

  @Test
  void theManualsLoopMovesEveryFile() throws Exception {
    String manual = Files.readString(Path.of("../docs/archiving.md"));
    int start = manual.indexOf("```sh\n") + "```sh\n".length();
    String loop =
        manual
            .substring(start, manual.indexOf("```", start))
            .replace("/data/kept", kept.toString())
            .replace("/tape/kept", tape.toString());
    FutureTask<Void> filling =
        new FutureTask<>(
            () -> {
              for (long event = 0; event < FILES; event++) {
                Events.store(kept, "s" + event % 4, LongStream.of(event), 1);
              }
              return null;
            });
    new Thread(filling).start();
    while (!filling.isDone()) {
      shell(loop);
    }
    filling.get();
    shell(loop);
    assertThat(eventsOnTape()).isEqualTo(LongStream.range(0, FILES).boxed().toList());
  }

  /** Across file systems, these two steps are what mv does. */
  @Test
  @ExpectedToFail(
      value = "A folder that is moved to another file system loses the files that come meanwhile",
      withExceptions = AssertionError.class)
  void aFolderMayBeMovedWhileItIsFilled() throws Exception {
    Events.store(kept, "muons", LongStream.of(1), 1);
    shell("cp -a %s/run-7 %s".formatted(kept, tape));
    Events.store(kept, "muons", LongStream.of(2), 1);
    shell("rm -r %s/run-7".formatted(kept));
    Events.store(kept, "muons", LongStream.of(3), 1);
    shell("cp -a %s/run-7 %s".formatted(kept, tape));
    assertThat(eventsOnTape()).containsExactly(1L, 2L, 3L);
  }

  private static void shell(String script) throws IOException, InterruptedException {
    Process shell = new ProcessBuilder("sh", "-c", script).redirectErrorStream(true).start();
    shell.getInputStream().transferTo(System.err);
    shell.waitFor();
  }

  private List<Long> eventsOnTape() throws IOException {
    return new ArrayList<>(new ReplaySource(List.of(tape)).nextSlice());
  }
}
