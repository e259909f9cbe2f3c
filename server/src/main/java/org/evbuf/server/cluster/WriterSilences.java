package org.evbuf.server.cluster;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.evbuf.protocol.WriterNews;
import org.evbuf.server.support.Ticks;

/**
 * For how long the controller's present owner has listened for news of each connected writer. It
 * counts ticks, so that neither its own pause nor a time without an owner is a writer's silence.
 */
final class WriterSilences {
  /** A gateway's restart is over by then, and its writers are back. */
  private static final int SILENT_MS = 5 * WriterNews.REPEAT_MS;

  private final Map<Long, Long> heardMs = new HashMap<>();
  private long listenedMs;

  void tick(boolean listening) {
    listenedMs += listening ? Ticks.TICK_MS : 0;
    if (!listening) {
      heardMs.clear();
    }
  }

  void onNews(WriterNews news) {
    heardMs.replace(news.writer(), listenedMs);
  }

  /** At most so many as a report may have. */
  List<Long> silentAmong(List<Long> connected) {
    Map<Long, Long> before = Map.copyOf(heardMs);
    heardMs.clear();
    connected.forEach(writer -> heardMs.put(writer, before.getOrDefault(writer, listenedMs)));
    return connected.stream()
        .filter(writer -> listenedMs - before.getOrDefault(writer, listenedMs) >= SILENT_MS)
        .limit(WriterNews.MAX_PER_REPORT)
        .toList();
  }
}
