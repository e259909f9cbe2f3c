package org.evbuf.bench.time;

import java.util.Map;

/**
 * A phase of a run, in milliseconds of the run's clock.
 *
 * @param callsUntilMs the calls from its start until then are its own
 * @param finishedMs for each node, or else each share, that had a part in it
 */
record Span(
    String name, boolean ofNodes, long fromMs, long callsUntilMs, Map<String, Long> finishedMs) {
  /** It had not finished when the run ended. */
  static final long NEVER = Long.MAX_VALUE;

  /** One whose calls are all until its last machine had finished. */
  static Span of(String name, boolean ofNodes, long fromMs, Map<String, Long> finishedMs) {
    long lastMs = finishedMs.values().stream().reduce(fromMs, Math::max);
    return new Span(name, ofNodes, fromMs, lastMs, finishedMs);
  }

  /** When so many of its machines had finished. */
  long percentileMs(int percent) {
    long[] times = finishedMs.values().stream().mapToLong(Long::longValue).sorted().toArray();
    return times[(times.length * percent + 99) / 100 - 1];
  }

  boolean hasSecond(int second) {
    return 1000L * (second + 1) > fromMs && 1000L * second < callsUntilMs;
  }
}
