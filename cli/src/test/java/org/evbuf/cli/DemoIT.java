package org.evbuf.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The README's first command. */
class DemoIT {
  @TempDir Path folder;
  private Path scratch;
  private Shell shell;
  private Shell.Job demo;
  private List<ProcessHandle> children;

  @BeforeEach
  void start() throws IOException, InterruptedException {
    scratch = Files.createDirectory(folder.resolve("tmp"));
    shell = new Shell(folder);
    shell.environment.put("EVBUF_JAVA_OPTS", Shell.QUICK_JVM + " -Djava.io.tmpdir=" + scratch);
    demo = shell.background("demo");
    await()
        .atMost(Shell.PATIENCE)
        .until(() -> !demo.process().isAlive() || demo.outSoFar().contains("Watch it at http"));
    children = demo.process().children().toList();
    assertThat(children)
        .as("the nodes, each beside the shell that signals it, after %s", demo.outSoFar())
        .filteredOn(child -> child.info().command().orElse("").endsWith("/java"))
        .hasSize(5);
    assertThat(scratch).isNotEmptyDirectory();
  }

  @AfterEach
  void nothingIsLeft() {
    try (Shell unused = shell) {
      assertThat(scratch).isEmptyDirectory();
      assertThat(children).noneMatch(ProcessHandle::isAlive);
    }
  }

  /** Whether it is also lossless depends on the machine's speed. */
  @Test
  void everyAnswerIsRight() throws Exception {
    assertThat(demo.finish().out()).containsPattern("(?m)^(OK: |NOT OK: every answer was right)");
  }

  @Test
  void itCanBeInterrupted() throws Exception {
    demo.process().destroy();
    assertThat(demo.finish().out()).doesNotContain("OK");
  }
}
