package org.evbuf.server.controller;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongConsumer;
import org.evbuf.protocol.RunSummary.UnclosedWriter;
import org.evbuf.protocol.WriterNews;
import org.evbuf.protocol.wire.Codec;
import org.evbuf.server.support.Invariant;

/**
 * The latest writers, of all runs, whose connections ended without a close. It also knows the
 * connected ones, since a gateway that dies with its writer reports nothing.
 */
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

  /** As they would be listed. Past {@link #MAX_LISTED}, only a gateway can tell of an end. */
  private final Map<Long, Ended> connected = new LinkedHashMap<>();

  private long encodedBytes;

  UnclosedWriters() {}

  /** {@code onUnlisted} gets the run of a writer that has to make room. */
  void apply(WriterNews news, long nowMs, LongConsumer onUnlisted) {
    remove(listed, news.writer());
    remove(connected, news.writer());
    if (news.unclosed().isPresent()) {
      Ended heard = new Ended(news.run(), news.writer(), nowMs, news.unclosed().get());
      if (!news.connected()) {
        list(heard, onUnlisted);
      } else if (connected.size() < MAX_LISTED) {
        add(connected, heard);
      }
    }
  }

  /** Lists a connected writer of which no gateway tells any more, until one does. */
  void onSilent(long writer, LongConsumer onUnlisted) {
    Ended silent = connected.get(writer);
    if (silent != null) {
      remove(connected, writer);
      list(silent, onUnlisted);
    }
  }

  private void list(Ended ended, LongConsumer onUnlisted) {
    add(listed, ended);
    if (listed.size() > MAX_LISTED) {
      Ended oldest = listed.values().iterator().next();
      remove(listed, oldest.writer);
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

  List<Ended> allConnected() {
    return List.copyOf(connected.values());
  }

  void replaceAll(List<Ended> saved) {
    replace(listed, saved);
  }

  void replaceConnected(List<Ended> saved) {
    replace(connected, saved);
  }

  long encodedBytes() {
    return encodedBytes;
  }

  private void replace(Map<Long, Ended> writers, List<Ended> saved) {
    Set.copyOf(writers.keySet()).forEach(writer -> remove(writers, writer));
    saved.forEach(each -> add(writers, each));
  }

  private void add(Map<Long, Ended> writers, Ended ended) {
    writers.put(ended.writer, ended);
    encodedBytes += ENDED.size(ended);
  }

  private void remove(Map<Long, Ended> writers, long writer) {
    Ended gone = writers.remove(writer);
    encodedBytes -= gone == null ? 0 : ENDED.size(gone);
    Invariant.check(
        encodedBytes >= 0 && (encodedBytes == 0) == (listed.isEmpty() && connected.isEmpty()),
        "unclosed writers are miscounted");
  }
}
