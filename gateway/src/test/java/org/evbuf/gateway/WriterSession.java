package org.evbuf.gateway;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toMap;

import java.util.Collection;
import java.util.Map;

/**
 * One library's writer, on subdetector 0 of one run. Its {@link Driver} takes {@code THREAD VERB
 * NUMBER...}. Each named thread obeys in order, and then prints {@code done THREAD ANSWER}.
 *
 * <ul>
 *   <li>{@code put BYTES EVENT...}, {@code flush} and {@code close} make those calls.
 *   <li>{@code stream EVENT} puts from that event on, until the writer is closed.
 *   <li>{@code abandon BYTES EVENT...} puts, and ends the program without a close, in the way in
 *       which its language cleans up least.
 *   <li>{@code dawdle MS} makes the next callback take so long.
 *   <li>{@code exit} ends the program at once, by its language's usual call.
 *   <li>{@code log BYTES EVENT...} takes its log's lock, puts, and raises SIGTERM.
 *   <li>{@code watch} prints {@code watch clear}, or {@code watch busy} and why it can't tell. In
 *       C++ and Python, {@code child busy} or {@code child clear} follows from a forked child.
 *   <li>{@code unclosed RUN} prints {@code unclosed COUNT NAME EVENT} for each such writer of the
 *       run's summary.
 * </ul>
 *
 * <p>It prints {@code outcome EVENT ANSWER [stopped]} from its callback, or without one {@code lost
 * THREAD EVENT ANSWER} for what a call raises. On SIGTERM it closes the writer in the handler.
 */
final class WriterSession implements AutoCloseable {
  /** Java's queue holds 8 MiB at least, and it always has a callback. */
  record Settings(int bufferBytes, int timeoutMs, boolean callback) {
    static final Settings USUAL = new Settings(64 << 20, 50_000, true);
  }

  final Driver driver;

  WriterSession(Language language, Map<String, String> environment, long run, Settings settings)
      throws Exception {
    driver =
        Driver.start(
            language,
            "writer",
            environment,
            run,
            settings.bufferBytes(),
            settings.timeoutMs(),
            settings.callback());
  }

  /** Waits for the command to end, and gives its answer: OK, LOST, CLOSED or a refusal's name. */
  String call(String thread, String command) throws InterruptedException {
    int before = driver.lines("done " + thread).size();
    driver.send(thread, command);
    return driver.await("done " + thread, before + 1).get(before);
  }

  String put(String thread, int bytes, Collection<Long> events) throws InterruptedException {
    return call(thread, "put " + bytes + " " + words(events));
  }

  static String words(Collection<Long> events) {
    return events.stream().map(String::valueOf).collect(joining(" "));
  }

  /** So far, by event. It fails if an event has two. */
  Map<Long, String> outcomes() {
    return driver.lines("outcome").stream()
        .map(line -> line.split(" ", 2))
        .collect(toMap(words -> Long.valueOf(words[0]), words -> words[1]));
  }

  String awaitOutcome(long event) throws InterruptedException {
    return driver.await("outcome " + event);
  }

  @Override
  public void close() {
    driver.close();
  }
}
