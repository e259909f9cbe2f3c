package org.evbuf.server.events;

import org.evbuf.protocol.Placement;

/** Lists, as spans of event numbers, what a group remembers of a run's finished events. */
public final class FinishedEvents {
  /** Takes spans in no particular order. */
  public interface Sink {
    /** Unless {@code certain}, only some of the span's events may have finished. */
    void accept(long run, long firstEvent, long lastEvent, boolean certain);
  }

  private final Share share;
  private final Placement placement;
  private final Sink sink;

  // The span that the next may extend.
  private boolean begun;
  private long firstEvent;
  private long lastEvent;

  private FinishedEvents(Share share, Sink sink) {
    this.share = share;
    this.sink = sink;
    placement = share.run.config().placement();
  }

  static void list(Share share, Sink sink) {
    Run run = share.run;
    FinishedEvents events = new FinishedEvents(share, sink);
    share.finished.blocks().forEach(block -> events.addPart(block, block.first(), block.last()));
    run.gone.all().stream()
        .mapToLong(event -> event.number)
        .filter(share::has)
        .sorted()
        .forEach(event -> events.add(event, event));
    events.endSpan();
    for (Command.Ordinals span : share.finished.mergedSpans()) {
      // Ordinals are ordered as signed, and events as unsigned.
      boolean wraps = span.first() < 0 && span.last() >= 0;
      sink.accept(
          run.number,
          wraps ? share.lowest : events.eventAt(span.first()),
          wraps ? share.highest : events.eventAt(span.last()),
          false);
    }
  }

  private void addPart(FinishedBlock block, long low, long high) {
    long count = block.sizeBetween(low, high);
    if (count > 0 && count - 1 == high - low) {
      addOrdinals(low, count);
    } else if (count > 0) {
      long middle = (low & high) + ((low ^ high) >> 1);
      addPart(block, low, middle);
      addPart(block, middle + 1, high);
    }
  }

  private void addOrdinals(long first, long count) {
    long width = placement.rangeWidth();
    for (long done = 0; done < count; ) {
      long inRange = Math.min(count - done, width - Long.remainderUnsigned(first + done, width));
      long event = eventAt(first + done);
      add(event, event + inRange - 1);
      done += inRange;
    }
  }

  /** The inverse of {@link Placement#ordinalInSlot}. */
  private long eventAt(long ordinal) {
    long width = placement.rangeWidth();
    long roundStart = Long.divideUnsigned(ordinal, width) * placement.slots();
    int place = Math.floorMod(share.slot() - placement.slotOfRange(roundStart), placement.slots());
    return (roundStart + place) * width + Long.remainderUnsigned(ordinal, width);
  }

  private void add(long first, long last) {
    if (!begun || first == 0 || first != lastEvent + 1) {
      endSpan();
      firstEvent = first;
    }
    begun = true;
    lastEvent = last;
  }

  private void endSpan() {
    if (begun) {
      sink.accept(share.run.number, firstEvent, lastEvent, true);
    }
  }
}
