package org.evbuf.server.controller;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import org.evbuf.protocol.RunSummary.UnclosedWriter;
import org.evbuf.protocol.WriterNews;
import org.evbuf.protocol.wire.Codec;

/** The latest writers, of all runs, whose connections ended without a close. */
public final class UnclosedWriters {
  /** With the longest names, they still fit one segment. */
  static final int MAX_LISTED = 2048;

  /** A living writer is back by then, so it is never shown. */
  static final int RECONNECT_MS = 5000;

  private static final Codec<Ended> ENDED = Codec.of(Ended.class);

  /** Stored: don't change its components. */
  public record Ended(long run, long writer, long heardMs, UnclosedWriter shown) {}

  /** By writer, the oldest first. */
  private final Map<Long, Ended> listed = new LinkedHashMap<>();

  private long encodedBytes;

  UnclosedWriters() {}

  /** {@code onUnlisted} gets the run of a writer that has to make room. */
  void apply(WriterNews news, long nowMs, LongConsumer onUnlisted) {
    remove(news.writer());
    news.ended().ifPresent(shown -> add(new Ended(news.run(), news.writer(), nowMs, shown)));
    if (listed.size() > MAX_LISTED) {
      Ended oldest = listed.values().iterator().next();
      remove(oldest.writer);
      onUnlisted.accept(oldest.run);
    }
  }

  List<UnclosedWriter> of(long run, long nowMs) {
    return listed.values().stream()
        // Another owner's clock may have dated it.
        .filter(each -> each.run == run && Math.abs(nowMs - each.heardMs) >= RECONNECT_MS)
        .map(Ended::shown)
        .toList();
  }

  List<Ended> all() {
    return List.copyOf(listed.values());
  }

  void replaceAll(List<Ended> saved) {
    listed.clear();
    encodedBytes = 0;
    saved.forEach(this::add);
  }

  long encodedBytes() {
    return encodedBytes;
  }

  private void add(Ended ended) {
    listed.put(ended.writer, ended);
    encodedBytes += ENDED.size(ended);
  }

  private void remove(long writer) {
    Ended gone = listed.remove(writer);
    encodedBytes -= gone == null ? 0 : ENDED.size(gone);
  }
}
