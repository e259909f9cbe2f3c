package org.evbuf.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** When {@code ./evbuf} builds. Its Maven is a script that packs one source file as the program. */
class CheckoutLauncherTest {
  private static final String MAVEN =
      """
      #!/bin/sh
      set -e
      echo built >>../builds
      echo "Maven's chatter"
      sh -n cli/src/main/program
      sleep 0.2
      mkdir -p cli/target/top/bin
      cp cli/src/main/program cli/target/top/bin/evbuf
      tar -czf cli/target/evbuf-1.tar.gz -C cli/target top
      """;

  @TempDir Path folder;
  private Path checkout;
  private Path program;
  private Shell shell;

  @BeforeEach
  void makeCheckout() throws IOException {
    checkout = folder.resolve("check out");
    program = Files.createDirectories(checkout.resolve("cli/src/main")).resolve("program");
    Files.writeString(program, "echo one \"$@\"");
    Files.createFile(checkout.resolve("pom.xml"));
    Files.createFile(checkout.resolve("cli/pom.xml"));
    Files.createDirectories(checkout.resolve("testing/bench/src/main"));
    Files.createFile(checkout.resolve("testing/bench/pom.xml"));
    Files.copy(Path.of("../evbuf"), checkout.resolve("evbuf"), StandardCopyOption.COPY_ATTRIBUTES);
    Files.createSymbolicLink(folder.resolve("link"), checkout.resolve("evbuf"));
    assertThat(Files.writeString(folder.resolve("mvn"), MAVEN).toFile().setExecutable(true))
        .isTrue();
    shell = new Shell(folder);
    shell.environment.put("PATH", folder + ":" + System.getenv("PATH"));
  }

  @Test
  void twoAtOnceBuildOnceAndKeepStandardOutputClean() throws Exception {
    Shell.Job first = shell.start(List.of("./link", "a  b"), new byte[0]);
    Shell.Job second = shell.start(List.of("./link", "*"), new byte[0]);
    assertThat(first.finish().ok().out()).isEqualTo("one a  b");
    assertThat(second.finish().ok().out()).isEqualTo("one *");
    assertThat(builds()).isOne();
  }

  @Test
  void contentsDecideAndFileTimesDoNot() throws Exception {
    shell.run("./link").ok();
    shell.run("cp", "-r", checkout.toString(), "copy").ok();
    Files.setLastModifiedTime(folder.resolve("copy/pom.xml"), FileTime.fromMillis(1L << 42));
    assertThat(shell.run("copy/evbuf").ok().out()).isEqualTo("one");
    assertThat(builds()).isOne();

    Files.setLastModifiedTime(Files.writeString(program, "echo two"), FileTime.fromMillis(0));
    assertThat(shell.run("./link").ok().out()).isEqualTo("two");
  }

  @Test
  void aRebuildRemovesOldBuildsUnlessTheyAreRunning() throws Exception {
    Files.writeString(program, "echo \"$0\"");
    Path unused = Path.of(shell.run("./link").ok().out());
    Files.writeString(program, "echo \"$0\"; sleep 100; true");
    try (Shell background = new Shell(folder)) {
      background.environment.putAll(shell.environment);
      Shell.Job node = background.start(List.of("./link"), new byte[0]);
      await().atMost(Shell.PATIENCE).until(() -> node.outSoFar().endsWith("\n"));
      Path running = Path.of(node.outSoFar().strip());
      for (Path each : List.of(unused, running)) {
        Files.setLastModifiedTime(each.getParent().getParent(), FileTime.fromMillis(0));
      }
      Files.writeString(program, "echo three");
      assertThat(shell.run("./link").ok().out()).isEqualTo("three");
      assertThat(running).exists();
      assertThat(unused).doesNotExist();
    }
  }

  @Test
  void aChangeToTheBenchmarkIsBuiltToo() throws Exception {
    shell.run("./link").ok();
    Files.createFile(checkout.resolve("testing/bench/src/main/new"));
    shell.run("./link").ok();
    assertThat(builds()).isEqualTo(2);
  }

  @Test
  void aFailedBuildIsShownAndNothingOlderRuns() throws Exception {
    shell.run("./link").ok();
    Files.writeString(program, "if");
    assertThat(shell.run("./link").exits(1, "Maven's chatter").out()).isEmpty();
  }

  private int builds() throws IOException {
    return Files.readAllLines(folder.resolve("builds")).size();
  }
}
