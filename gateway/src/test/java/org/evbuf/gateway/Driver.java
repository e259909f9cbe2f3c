package org.evbuf.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.stream.Collectors.joining;
import static org.junit.jupiter.api.Assertions.fail;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A small program that makes one library's calls for a scenario. It takes a command on each line of
 * its input, prints what happens a line at a time, and judges nothing. So a scenario is written
 * once, and holds every {@link Language} to the same promise.
 */
final class Driver implements AutoCloseable {
  private static final Duration PATIENCE = Duration.ofSeconds(60);
  private static final int POLL_MS = 10;
  private static final int QUOTED_LINES = 30;

  private final Process process;
  private final PrintWriter input;
  private final Thread reader = new Thread(this::readAll, "driver-output");

  // Guarded by this.
  private final List<String> printed = new ArrayList<>();
  private boolean ended;

  private Driver(Process process) {
    this.process = process;
    input = new PrintWriter(process.outputWriter(UTF_8), true);
  }

  /** {@code environment} is from {@link Site#driverEnvironment}. */
  static Driver start(
      Language language, String name, Map<String, String> environment, Object... arguments)
      throws Exception {
    return start(language.command(name), environment, arguments);
  }

  static Driver start(List<String> program, Map<String, String> environment, Object... arguments)
      throws IOException {
    List<String> command = new ArrayList<>(program);
    Arrays.stream(arguments).map(Object::toString).forEach(command::add);
    Map<String, String> variables = new HashMap<>(Libraries.INSTALLED);
    variables.putAll(environment);
    Driver driver = new Driver(Program.builder(variables, command).start());
    driver.reader.start();
    return driver;
  }

  void send(Object... words) {
    input.println(Arrays.stream(words).map(Object::toString).collect(joining(" ")));
  }

  /** The rest of each line so far that starts with these words. Errors are among the lines. */
  synchronized List<String> lines(String start) {
    return printed.stream()
        .filter(line -> start.isEmpty() || line.equals(start) || line.startsWith(start + " "))
        .map(line -> line.substring(start.length()).strip())
        .toList();
  }

  /** Waits for the first of {@link #lines}. */
  String await(String start) throws InterruptedException {
    return await(start, 1).get(0);
  }

  /** Waits until there are at least so many {@link #lines}. */
  synchronized List<String> await(String start, int count) throws InterruptedException {
    long deadlineNs = System.nanoTime() + PATIENCE.toNanos();
    List<String> found = lines(start);
    while (found.size() < count) {
      if (ended || System.nanoTime() - deadlineNs > 0) {
        fail("%d of %d lines of '%s'. %s".formatted(found.size(), count, start, lastLines()));
      }
      wait(POLL_MS);
      found = lines(start);
    }
    return found;
  }

  /** Sends it a signal, such as "TERM", "STOP" or "CONT". */
  void signal(String name) throws Exception {
    Program.run(Map.of(), "kill", "-" + name, process.pid());
  }

  boolean isRunning() {
    return process.isAlive();
  }

  /** Waits for it to end by itself, and gives its exit code. */
  int awaitExit() throws InterruptedException {
    if (!process.waitFor(PATIENCE.toMillis(), MILLISECONDS)) {
      fail("the driver did not end. " + lastLines());
    }
    reader.join(PATIENCE.toMillis());
    return process.exitValue();
  }

  /** Ends its input, and then does as {@link #awaitExit}. */
  int finish() throws InterruptedException {
    input.close();
    return awaitExit();
  }

  synchronized String lastLines() {
    int first = Math.max(0, printed.size() - QUOTED_LINES);
    return "It last printed:\n" + String.join("\n", printed.subList(first, printed.size()));
  }

  @Override
  public void close() {
    process.descendants().forEach(ProcessHandle::destroyForcibly);
    process.destroyForcibly();
  }

  private void readAll() {
    try (BufferedReader output = process.inputReader(UTF_8)) {
      for (String line = output.readLine(); line != null; line = output.readLine()) {
        add(line);
      }
    } catch (IOException closed) {
      add(closed.toString());
    }
    synchronized (this) {
      ended = true;
    }
  }

  private synchronized void add(String line) {
    printed.add(line);
  }
}
