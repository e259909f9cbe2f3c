package org.evbuf.gateway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.fail;
import static org.junit.jupiter.api.Assumptions.abort;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/** Another process, which a test started. */
final class Program implements AutoCloseable {
  private final List<String> command;
  private final Path output = Files.createTempFile("evbuf-gateway-test", ".log");
  private final Process process;

  Program(Map<String, String> environment, Object... words) throws IOException {
    command = Arrays.stream(words).map(Object::toString).toList();
    try {
      process = builder(environment, command).redirectOutput(output.toFile()).start();
    } catch (IOException e) {
      Files.delete(output);
      throw e;
    }
  }

  /** With errors in its output, and with no variable of evbuf's but the given ones. */
  static ProcessBuilder builder(Map<String, String> environment, List<String> command) {
    ProcessBuilder builder = new ProcessBuilder(command).redirectErrorStream(true);
    builder.environment().keySet().removeIf(name -> name.startsWith("EVBUF_"));
    builder.environment().putAll(environment);
    return builder;
  }

  static String run(Map<String, String> environment, Object... words) throws Exception {
    try (Program program = new Program(environment, words)) {
      return program.finish("");
    }
  }

  /**
   * Skips the test if this command fails, except where CI is set: there, nothing may be missing.
   */
  static void require(String what, Object... probe) throws Exception {
    try {
      run(Map.of(), probe);
    } catch (IOException | AssertionError missing) {
      String reason = "this test needs " + what;
      if ("true".equals(System.getenv("CI"))) {
        fail(reason, missing);
      }
      System.err.println("SKIPPED: " + reason);
      abort(reason);
    }
  }

  boolean isRunning() {
    return process.isAlive();
  }

  /** Gives it its input, waits for it to succeed, and returns what it printed. */
  String finish(String input) throws Exception {
    try (OutputStream in = process.getOutputStream()) {
      in.write(input.getBytes(ISO_8859_1));
    }
    boolean ended = process.waitFor(180, SECONDS);
    String printed = Files.readString(output, ISO_8859_1);
    assertThat(ended && process.exitValue() == 0).as("%s printed:%n%s", command, printed).isTrue();
    return printed;
  }

  @Override
  public void close() throws IOException {
    process.destroyForcibly();
    Files.delete(output);
  }
}
