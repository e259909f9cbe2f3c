package org.evbuf.client.core.claim;

import java.util.LinkedHashMap;
import java.util.Map;
import org.evbuf.protocol.Selection;

/** How many bytes an event is expected to bring to a claim, by what the claim selects. */
final class EventSizes {
  private static final int MAX_SELECTIONS = 256;

  /** About this many events make the recent mean. */
  private static final int RECENT_EVENTS = 256;

  private static final class Means {
    double ofLastReply;
    double recent;
    int recentEvents;
  }

  /** The least recently used comes first. */
  private final Map<Selection, Means> bySelection = new LinkedHashMap<>(4, 0.75f, true);

  /**
   * It rises at once and falls slowly, since small events may lie among large ones. 0 if unknown.
   */
  long expectedBytes(Selection selection) {
    Means means = bySelection.get(selection);
    return means == null ? 0 : Math.max(1, (long) Math.max(means.ofLastReply, means.recent));
  }

  void onReply(Selection selection, int events, long bytes) {
    if (events == 0) {
      return;
    }
    Means means = bySelection.computeIfAbsent(selection, first -> new Means());
    means.ofLastReply = (double) bytes / events;
    means.recentEvents = Math.min(means.recentEvents, RECENT_EVENTS) + events;
    means.recent += (means.ofLastReply - means.recent) * events / means.recentEvents;
    if (bySelection.size() > MAX_SELECTIONS) {
      bySelection.remove(bySelection.keySet().iterator().next());
    }
  }
}
