package org.evbuf.server.events;

import java.math.BigInteger;
import java.util.List;
import java.util.Optional;
import org.evbuf.protocol.Ledger;
import org.evbuf.protocol.Placement;
import org.evbuf.protocol.SpanLedger;

/**
 * Counts a group's share of a span from what the group keeps anyway. Of the events in merged spans,
 * and of a retired run's, it knows only how many there were, which bounds how many were in the
 * span.
 */
final class SpanCounter {
  private final Share share;
  private final Run run;
  private final long firstEvent;
  private final long lastEvent;
  private long finished;
  private long uncertain;

  private SpanCounter(Share share, long firstEvent, long lastEvent) {
    this.share = share;
    run = share.run;
    this.firstEvent = firstEvent;
    this.lastEvent = lastEvent;
  }

  static SpanLedger count(Run run, long firstEvent, long lastEvent) {
    SpanLedger sum = SpanLedger.empty(firstEvent);
    for (Share share : run.shares()) {
      if (share.begun > 0 && Long.compareUnsigned(firstEvent, share.highest) <= 0) {
        sum = sum.plus(new SpanCounter(share, firstEvent, lastEvent).count());
      }
    }
    return sum;
  }

  private SpanLedger count() {
    EventTable.Held held = run.events.held(firstEvent, lastEvent);
    Ledger counts;
    if (share.begun == run.begun() && includes(share.lowest) && includes(share.highest)) {
      counts = run.ledger();
      finished = run.ended();
    } else {
      counts = ledgerOf(held);
      for (Event event = run.gone.first; event != null; event = event.next) {
        finished += includes(event.number) && share.has(event.number) ? 1 : 0;
      }
      countForgotten();
    }
    return new SpanLedger(
        firstEvent,
        counts.filling(),
        counts.ready(),
        counts.claimed(),
        counts.kept(),
        counts.quarantined(),
        finished,
        uncertain,
        held.stream().findFirst().map(event -> event.number),
        Optional.of(includes(share.highest) ? share.highest : lastEvent));
  }

  private boolean includes(long event) {
    return Long.compareUnsigned(firstEvent, event) <= 0
        && Long.compareUnsigned(event, lastEvent) <= 0;
  }

  private Ledger ledgerOf(EventTable.Held events) {
    StageCounts counts = new StageCounts();
    events.stream().filter(event -> share.has(event.number)).forEach(event -> counts.add(event, 1));
    return counts.ledger(0, 0, 0, 0, 0, 0);
  }

  private void countForgotten() {
    List<Command.Ordinals> asked = ordinalsOf(firstEvent, lastEvent);
    asked.forEach(span -> finished += share.finished.eventsIn(span));
    // A page may hold some of a merged span's events still, and those are known one by one.
    long unnamed = share.begun - share.listed - share.finished.events();
    BigInteger placesInside = BigInteger.ZERO;
    BigInteger places = BigInteger.ZERO;
    for (Command.Ordinals merged :
        run.retired ? ordinalsOf(share.lowest, share.highest) : share.finished.mergedSpans()) {
      places = places.add(unnamedPlaces(merged.first(), merged.last()));
      for (Command.Ordinals span : asked) {
        placesInside =
            placesInside.add(
                unnamedPlaces(
                    Math.max(merged.first(), span.first()), Math.min(merged.last(), span.last())));
      }
    }
    BigInteger total = BigInteger.valueOf(unnamed);
    long least = total.subtract(places.subtract(placesInside)).max(BigInteger.ZERO).longValue();
    finished += least;
    uncertain = total.min(placesInside).longValue() - least;
  }

  private BigInteger unnamedPlaces(long first, long last) {
    if (first > last) {
      return BigInteger.ZERO;
    }
    long named = share.finished.eventsIn(new Command.Ordinals(first, last));
    return BigInteger.valueOf(last)
        .subtract(BigInteger.valueOf(first))
        .add(BigInteger.valueOf(1 - named - share.inHoles(first, last)));
  }

  /** The slot's share of a span. Ordinals are ordered as signed, so it may come in two parts. */
  private List<Command.Ordinals> ordinalsOf(long from, long to) {
    Placement placement = run.config().placement();
    int slot = share.slot();
    if (!placement.slotHasAny(slot, from, to)) {
      return List.of();
    }
    long first = placement.ordinalsBelow(slot, from);
    long last = placement.ordinalsBelow(slot, to) - (placement.slotOf(to) == slot ? 0 : 1);
    return first <= last
        ? List.of(new Command.Ordinals(first, last))
        : List.of(
            new Command.Ordinals(first, Long.MAX_VALUE),
            new Command.Ordinals(Long.MIN_VALUE, last));
  }
}
