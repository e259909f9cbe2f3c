package org.evbuf.protocol;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;
import org.evbuf.protocol.wire.Since;

/**
 * The account of one of a run's {@link Blocks}.
 *
 * @param span its event numbers
 * @param closed no fragment gets in any more, so its begun, missing and incomplete events are final
 * @param salvaged a salvage may have lost verdicts of its run, or events, which count as missing
 * @param unused how many of its numbers lie after its last event, and after any other that began
 */
public record BlockLedger(
    EventSpans.Span span,
    boolean closed,
    boolean salvaged,
    BlockCounts counts,
    @Since(value = Ending.KEPT_FROM_LEVEL, droppable = true) long unused) {

  /** Of a block without a last event. */
  public BlockLedger(EventSpans.Span span, boolean closed, boolean salvaged, BlockCounts counts) {
    this(span, closed, salvaged, counts, 0);
  }

  /** Whether it is closed, and all its events have left the buffer. Then nothing here changes. */
  public boolean isFinal() {
    return closed && counts.unfiltered() + counts.kept() == 0;
  }

  /** Its event numbers without the unused ones. */
  public EventSpans.Span used() {
    return new EventSpans.Span(span.first(), span.last() - unused);
  }

  /** The {@link #used} numbers of which no fragment was saved. */
  public BlockCounts.Events missing() {
    EventSpans.Span used = used();
    return new BlockCounts.Events(
        used.last() - used.first() + 1 - counts.begun().count(),
        counts.begun().numbers().map(begun -> begun.restOf(used)));
  }

  /**
   * As manifests, the gateway and the command line show it. A value is a count, a text, or for
   * {@code streams} a map of counts.
   */
  public Map<String, Object> fields() {
    Map<String, Object> fields = new LinkedHashMap<>();
    fields.put("state", isFinal() ? "final" : closed ? "closed" : "open");
    fields.put("events", used().toString());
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
