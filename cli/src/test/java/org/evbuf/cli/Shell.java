package org.evbuf.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Runs commands in a folder, as a user would. Closing it kills those that still run. */
final class Shell implements AutoCloseable {
  static final Duration PATIENCE = Duration.ofSeconds(150);

  /** Which of the JVMs that share the tests this is. */
  static final int FORK = Integer.parseInt(System.getProperty("fork", "0"));

  /**
   * These nodes live for seconds, and on two cores compiling them well costs more than it saves.
   */
  static final String QUICK_JVM = "-XX:TieredStopAtLevel=1";

  private static Path unpacked;

  final Map<String, String> environment = new HashMap<>();
  private final Path folder;
  private final List<Process> processes = new ArrayList<>();

  record Result(int code, byte[] bytes, String err) {
    String out() {
      return new String(bytes, UTF_8).strip();
    }

    Result ok() {
      return exits(0, "");
    }

    /** Also checks that the user was spared a stack trace. */
    Result exits(int wanted, String complaint) {
      assertThat(code).as("the exit code, after %s%n%s", out(), err).isEqualTo(wanted);
      assertThat(err).contains(complaint).doesNotContain("\tat ");
      return this;
    }

    JsonNode json() throws IOException {
      return new ObjectMapper().readTree(bytes);
    }
  }

  record Job(Process process, Path out, Path err) {
    String outSoFar() throws IOException {
      return Files.readString(out);
    }

    Result finish() throws IOException, InterruptedException {
      assertThat(process.waitFor(PATIENCE.toSeconds(), TimeUnit.SECONDS))
          .as("ended, after %s", Files.readString(err))
          .isTrue();
      return new Result(process.exitValue(), Files.readAllBytes(out), Files.readString(err));
    }
  }

  Shell(Path folder) {
    this.folder = folder;
  }

  /** The tarball's top folder. Its path has a space, as users' paths do. */
  static synchronized Path installation() throws IOException, InterruptedException {
    if (unpacked == null) {
      Path tarball = Path.of(System.getProperty("tarball"));
      Path top = tarball.resolveSibling("installed evbuf " + FORK);
      String script =
          "rm -rf \"$1\" && mkdir \"$1\" && tar -xzf \"$2\" -C \"$1\" --strip-components=1";
      Process tar =
          new ProcessBuilder("sh", "-c", script, "sh", top.toString(), tarball.toString()).start();
      assertThat(tar.waitFor()).isZero();
      unpacked = top;
    }
    return unpacked;
  }

  /** Runs {@code evbuf} with the words of a line. */
  Result evbuf(String line) throws IOException, InterruptedException {
    return evbuf(line, new byte[0]);
  }

  Result evbuf(String line, byte[] input) throws IOException, InterruptedException {
    return start(command(line), input).finish();
  }

  /** Makes folders for archives or dumps. */
  void mark(String... folders) throws IOException, InterruptedException {
    for (String each : folders) {
      evbuf("mark-volume --trial " + each).ok();
    }
  }

  /** Skips the test if this script fails, except in CI, which must have all that tests need. */
  void require(String check) throws IOException, InterruptedException {
    assumeTrue(System.getenv("CI") != null || run("sh", "-c", check).code() == 0, check);
  }

  Job background(String line) throws IOException, InterruptedException {
    return start(command(line), new byte[0]);
  }

  Result run(String... command) throws IOException, InterruptedException {
    return start(List.of(command), new byte[0]).finish();
  }

  Job start(List<String> command, byte[] input) throws IOException {
    Path streams = Files.createTempDirectory(folder, "streams");
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .directory(folder.toFile())
            .redirectInput(Files.write(streams.resolve("in"), input).toFile())
            .redirectOutput(streams.resolve("out").toFile())
            .redirectError(streams.resolve("err").toFile());
    builder.environment().keySet().removeIf(name -> name.startsWith("EVBUF_"));
    builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
    builder.environment().put("EVBUF_JAVA_OPTS", QUICK_JVM);
    builder.environment().put("EVBUF_BENCH_NODE_FLAGS", QUICK_JVM);
    builder.environment().putAll(environment);
    Process process = builder.start();
    processes.add(process);
    return new Job(process, streams.resolve("out"), streams.resolve("err"));
  }

  private static List<String> command(String line) throws IOException, InterruptedException {
    List<String> command = new ArrayList<>();
    command.add(installation().resolve("bin/evbuf").toString());
    command.addAll(List.of(line.split(" ")));
    return command;
  }

  @Override
  public void close() {
    for (Process process : processes) {
      // The id of one that has ended may be another's by now, and onExit would wait for that.
      if (process.isAlive()) {
        // The parent first, which might start its children again.
        List<ProcessHandle> descendants = process.descendants().toList();
        process.destroyForcibly().onExit().join();
        descendants.forEach(ProcessHandle::destroyForcibly);
      }
    }
  }
}
