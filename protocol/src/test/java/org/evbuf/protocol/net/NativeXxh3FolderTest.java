package org.evbuf.protocol.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.nio.file.Path;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NativeXxh3FolderTest {
  @TempDir Path temporary;

  @Test
  void aProgramThatEndsDuringTheLoadLeavesNothingBehind() throws Exception {
    // On a loaded machine, the loader may be through before the program ends.
    for (int attempt = 0; attempt < 5; attempt++) {
      new ProcessBuilder(
              Path.of(System.getProperty("java.home"), "bin", "java").toString(),
              "-Djava.io.tmpdir=" + temporary,
              "-cp",
              System.getProperty("java.class.path"),
              EndsDuringTheLoad.class.getName())
          .start()
          .waitFor();

      assertThat(temporary).isEmptyDirectory();
    }
  }

  static final class EndsDuringTheLoad {
    private EndsDuringTheLoad() {}

    public static void main(String[] args) throws InterruptedException {
      File folder = new File(System.getProperty("java.io.tmpdir"));
      NativeXxh3.loadInBackground();
      for (int ms = 0; ms < 5000 && Objects.requireNonNull(folder.list()).length == 0; ms++) {
        Thread.sleep(1);
      }
    }
  }
}
