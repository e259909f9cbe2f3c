package org.evbuf.server.events;

import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.evbuf.protocol.BlockCounts;
import org.evbuf.protocol.Blocks;
import org.evbuf.protocol.EventSpans;
import org.evbuf.protocol.EventSpans.Span;
import org.evbuf.protocol.Placement;

/**
 * Some of a slot's event numbers in one block, as in {@link org.evbuf.protocol.BlockShare.OfSlot}.
 * It is immutable, and packed.
 */
final class SlotNumbers {
  static final SlotNumbers NONE = new SlotNumbers(EventSpans.NONE.packed());
  private static final SlotNumbers TOO_MANY = new SlotNumbers(new byte[0]);

  /** How far an event's neighbours are listed with it, each way. */
  private static final int REACH = 64;

  private final byte[] packed;

  private SlotNumbers(byte[] packed) {
    this.packed = packed;
  }

  static SlotNumbers of(Optional<EventSpans> spans) {
    return spans
        .map(some -> some.spans().isEmpty() ? NONE : new SlotNumbers(some.packed()))
        .orElse(TOO_MANY);
  }

  private Optional<EventSpans> spans() {
    return packed.length == 0 ? Optional.empty() : Optional.of(EventSpans.unpack(packed));
  }

  /** Its like neighbours are listed too, or each that stays longer would cut a span in two. */
  SlotNumbers plus(Event event, Predicate<Event> alike) {
    Optional<EventSpans> known = spans();
    if (known.isEmpty() || known.get().contains(event.number)) {
      return this;
    }
    Span around = new Span(furthest(event, alike, -1), furthest(event, alike, 1));
    return of(joined(event.run.shareOf(event.number), known.get(), Stream.of(around)));
  }

  /** With these events of the slot. */
  Optional<EventSpans> with(Share share, Stream<Event> events) {
    return spans()
        .flatMap(
            known ->
                joined(share, known, events.map(event -> new Span(event.number, event.number))));
  }

  private static Optional<EventSpans> joined(Share share, EventSpans known, Stream<Span> more) {
    Placement placement = share.run.config().placement();
    List<Span> joined = new ArrayList<>();
    for (Span next : EventSpans.union(Stream.concat(known.spans().stream(), more)).spans()) {
      int end = joined.size() - 1;
      if (end >= 0
          && placement.ordinalsBelow(share.slot(), joined.get(end).last() + 1)
              == placement.ordinalsBelow(share.slot(), next.first())) {
        joined.set(end, new Span(joined.get(end).first(), next.last()));
      } else {
        joined.add(next);
      }
    }
    return joined.size() > BlockCounts.Events.MAX_SPANS
        ? Optional.empty()
        : Optional.of(new EventSpans(joined));
  }

  private static long furthest(Event event, Predicate<Event> alike, int step) {
    Blocks blocks = event.run.blocks();
    Placement placement = event.run.config().placement();
    int slot = placement.slotOf(event.number);
    long number = event.number;
    for (int steps = 0; steps < REACH; steps++) {
      long next = number + step;
      if (!placement.inOneRange(number, next)) {
        long range = placement.rangeOfSlot(slot, placement.roundOf(number) + step);
        next = range * placement.rangeWidth() + (step < 0 ? placement.rangeWidth() - 1 : 0);
      }
      Event neighbour = event.run.events.get(next);
      if (neighbour == null
          || blocks.of(next) != blocks.of(number)
          || placement.slotOf(next) != slot
          || !alike.test(neighbour)) {
        break;
      }
      number = next;
    }
    return number;
  }

  int bytes() {
    return Short.BYTES + packed.length;
  }

  void write(ByteBuf out) {
    out.writeShort(packed.length).writeBytes(packed);
  }

  static SlotNumbers read(ByteBuf in) {
    byte[] packed = new byte[in.readUnsignedShort()];
    in.readBytes(packed);
    return new SlotNumbers(packed);
  }
}
