package org.evbuf.protocol.net;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import org.evbuf.protocol.SentCounts;
import org.evbuf.protocol.wire.Envelope;

/**
 * Counts what all of this process's links send. A small packet costs a real network about as much
 * as a large one, and no tool outside can tell their kinds apart under TLS.
 */
public final class SentMeter {
  private static final Map<Class<?>, SentMeter> BY_CLASS = new ConcurrentHashMap<>();

  private static volatile int sharers = 1;

  private final String name;
  private final LongAdder messages = new LongAdder();
  private final LongAdder writes = new LongAdder();
  private final LongAdder bytes = new LongAdder();

  private SentMeter(Class<?> kind) {
    name = kind.getName().substring(kind.getName().lastIndexOf('.') + 1).replace('$', '.');
  }

  /** So many nodes report this process's counts, so each gives its part. */
  public static void shareAmong(int nodes) {
    sharers = nodes;
  }

  /** Since the process started. */
  public static SentCounts counts() {
    return SentCounts.sum(
        BY_CLASS.values().stream()
            .map(
                each ->
                    new SentCounts.Kind(
                        each.name,
                        each.messages.sum() / sharers,
                        each.writes.sum() / sharers,
                        each.bytes.sum() / sharers)));
  }

  /** An empty envelope counts as a message of its own class. */
  static void onFrame(Object frame, int frameBytes, boolean beginsWrite) {
    List<?> contents = frame instanceof Envelope envelope ? envelope.contents() : List.of();
    SentMeter first = of(contents.isEmpty() ? frame : contents.get(0));
    first.messages.increment();
    first.bytes.add(frameBytes);
    if (beginsWrite) {
      first.writes.increment();
    }
    for (int i = 1; i < contents.size(); i++) {
      of(contents.get(i)).messages.increment();
    }
  }

  private static SentMeter of(Object message) {
    return BY_CLASS.computeIfAbsent(message.getClass(), SentMeter::new);
  }
}
