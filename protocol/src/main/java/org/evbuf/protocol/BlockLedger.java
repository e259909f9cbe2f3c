package org.evbuf.protocol;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;

/**
 * The account of one of a run's {@link Blocks}.
 *
 * @param span its event numbers
 * @param closed no fragment gets in any more, so its begun, missing and incomplete events are final
 * @param salvaged a salvage may have lost verdicts of its run, or events, which count as missing
 */
public record BlockLedger(
    EventSpans.Span span, boolean closed, boolean salvaged, BlockCounts counts) {

  /** Whether it is closed, and all its events have left the buffer. Then nothing here changes. */
  public boolean isFinal() {
    return closed && counts.unfiltered() + counts.kept() == 0;
  }

  /** The numbers of which no fragment was saved. */
  public BlockCounts.Events missing() {
    return new BlockCounts.Events(
        span.last() - span.first() + 1 - counts.begun().count(),
        counts.begun().numbers().map(begun -> begun.restOf(span)));
  }

  /**
   * As manifests, the gateway and the command line show it. A value is a count, a text, or for
   * {@code streams} a map of counts.
   */
  public Map<String, Object> fields() {
    Map<String, Object> fields = new LinkedHashMap<>();
    fields.put("state", isFinal() ? "final" : closed ? "closed" : "open");
    fields.put("events", span.toString());
    fields.put("begun", counts.begun().count());
    fields.put("unfiltered", counts.unfiltered());
    fields.put("kept", counts.kept());
    fields.put("deleted", counts.deleted());
    fields.put("archived", counts.archived());
    fields.put("discarded", counts.discarded());
    addEvents(fields, "missing", missing());
    addEvents(fields, "incomplete", counts.incomplete());
    fields.put("salvaged", salvaged ? 1L : 0L);
    Map<String, Long> streams = new TreeMap<>();
    counts.streams().forEach(stream -> streams.put(stream.name(), stream.events()));
    fields.put("streams", streams);
    return fields;
  }

  private static void addEvents(
      Map<String, Object> fields, String name, BlockCounts.Events events) {
    fields.put(name, events.count());
    events.numbers().ifPresent(numbers -> fields.put(name + "_events", numbers.toString()));
  }
}
