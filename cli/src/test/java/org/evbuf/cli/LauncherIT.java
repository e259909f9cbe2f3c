package org.evbuf.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.evbuf.testkit.LocalCluster;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A command's output and exit code are its own, whatever befalls the launcher and its caches. */
class LauncherIT {
  @TempDir Path folder;
  private Shell shell;

  /** On a copy of the package, since other tests leave their records in the shared one. */
  @BeforeEach
  void install() throws Exception {
    shell = new Shell(folder);
    shell
        .run(
            "sh",
            "-c",
            "mkdir -p top/lib && cp -r \"$0/bin\" top && cp \"$0\"/lib/*.jar top/lib",
            Shell.installation().toString())
        .ok();
  }

  @AfterEach
  void stop() {
    shell.close();
  }

  @Test
  void argumentsKeepTheirLettersWithoutAUsableLocale() throws Exception {
    for (String locale : List.of("", "C", "xx_XX.UTF-8")) {
      String command =
          "LANG= LC_CTYPE= LC_ALL=$0 top/bin/evbuf mark-volume --trial"
              + " \"$(printf 'donn\\303\\251es')\" && rm -r \"$(printf 'donn\\303\\251es')\"";
      shell.run("sh", "-c", command, locale).ok();
    }
  }

  @Test
  void aRecordOfClassesThatCantBeWrittenOrIsDamagedSpoilsNoCommand() throws Exception {
    assumeTrue(shell.run("java", "-Xshare:on", "-version").code() == 0, "this JVM shares classes");
    try (LocalCluster cluster = LocalCluster.start(folder.resolve("cluster"), 1)) {
      String list = "top/bin/evbuf run list --json --connect " + cluster.address(0);
      String cramped = shell.run("sh", "-c", "ulimit -f 2048 && " + list).ok().out();
      assertThat(records()).isEmpty();
      assertThat(shell.run("sh", "-c", list).ok().out()).isEqualTo(cramped);
      String traced = "EVBUF_JAVA_OPTS=-Xlog:class+load:stderr " + list;
      shell.run("sh", "-c", traced).exits(0, "org.evbuf.cli.Main source: shared objects file");

      Path record = records().get(0);
      assertThat(record.toFile().setWritable(true)).isTrue();
      try (RandomAccessFile file = new RandomAccessFile(record.toFile(), "rw")) {
        file.seek(1 << 20);
        file.write(new byte[1 << 20]);
      }
      assertThat(shell.run("sh", "-c", list).ok().out()).isEqualTo(cramped);
    }
  }

  /** The shell ends with 2 if it can't fork. Here a step that the launcher needs does the same. */
  @Test
  void theLaunchersOwnFailureIsNotTakenForAWrongSetting() throws Exception {
    Path tool = Files.writeString(folder.resolve("readlink"), "#!/bin/sh\nexit 2\n");
    assertThat(tool.toFile().setExecutable(true)).isTrue();
    shell.environment.put("PATH", folder + ":" + System.getenv("PATH"));
    shell.run("top/bin/evbuf", "node").exits(Exit.FAILED, "");
  }

  private List<Path> records() throws Exception {
    try (Stream<Path> files = Files.list(folder.resolve("top/lib"))) {
      return files.filter(file -> file.toString().endsWith(".jsa")).toList();
    }
  }
}
