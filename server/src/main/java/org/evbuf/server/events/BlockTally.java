package org.evbuf.server.events;

import io.netty.buffer.ByteBuf;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.evbuf.protocol.BlockCounts;
import org.evbuf.protocol.Blocks;
import org.evbuf.protocol.EventSpans;
import org.evbuf.protocol.Incomplete;
import org.evbuf.protocol.Runs;
import org.evbuf.protocol.wire.Codec;
import org.evbuf.server.store.Item;

/**
 * What a group remembers of the events of one block that have gone. It grows only as an event goes,
 * which frees more, so it needs no room in a full buffer.
 */
final class BlockTally extends Item {
  enum Fate {
    UNFILTERED,
    KEPT,
    DELETED,
    ARCHIVED,
    DISCARDED
  }

  private static final Codec<BlockCounts> CODEC = Codec.of(BlockCounts.class);

  /** How far an event's neighbours are listed with it, each way. */
  private static final int REACH = 64;

  final long run;
  final long block;
  private BlockCounts gone = BlockCounts.NONE;

  BlockTally(long run, long block) {
    this.run = run;
    this.block = block;
  }

  void add(Event event, Fate fate) {
    gone = BlockCounts.sum(List.of(gone, countOf(event, fate, REACH))).bounded();
  }

  BlockCounts gone() {
    return gone;
  }

  BlockCounts with(Stream<Event> held) {
    Stream<BlockCounts> counts =
        held.map(event -> countOf(event, event.isKept() ? Fate.KEPT : Fate.UNFILTERED, 0));
    return BlockCounts.sum(Stream.concat(Stream.of(gone), counts).toList()).bounded();
  }

  private BlockCounts countOf(Event event, Fate fate, int reach) {
    Predicate<Event> incomplete = each -> each.incomplete != Incomplete.NO;
    List<String> streams =
        fate == Fate.KEPT || fate == Fate.ARCHIVED ? streamsOf(event) : List.of();
    return new BlockCounts(
        additionTo(gone.begun(), event, any -> true, reach),
        incomplete.test(event)
            ? additionTo(gone.incomplete(), event, incomplete, reach)
            : BlockCounts.Events.NONE,
        fate == Fate.UNFILTERED ? 1 : 0,
        fate == Fate.KEPT ? 1 : 0,
        fate == Fate.DELETED ? 1 : 0,
        fate == Fate.ARCHIVED ? 1 : 0,
        fate == Fate.DISCARDED ? 1 : 0,
        streams.stream().map(name -> new BlockCounts.StreamCount(name.intern(), 1)).toList());
  }

  private static List<String> streamsOf(Event event) {
    String streams = event.streams();
    return streams.isEmpty()
        ? List.of(Runs.nameOfNoStream(event.quarantined))
        : Arrays.stream(streams.split(",", -1)).distinct().toList();
  }

  /** Its like neighbours are listed too, or each that stays longer would cut a span in two. */
  private static BlockCounts.Events additionTo(
      BlockCounts.Events known, Event event, Predicate<Event> alike, int reach) {
    if (known.numbers().map(numbers -> numbers.contains(event.number)).orElse(true)) {
      return new BlockCounts.Events(1, Optional.of(EventSpans.NONE));
    }
    EventSpans.Span span =
        new EventSpans.Span(furthest(event, alike, -1, reach), furthest(event, alike, 1, reach));
    return new BlockCounts.Events(1, Optional.of(new EventSpans(List.of(span))));
  }

  private static long furthest(Event event, Predicate<Event> alike, int step, int reach) {
    Blocks blocks = event.run.blocks();
    long block = blocks.of(event.number);
    long edge = step < 0 ? blocks.firstEvent(block) : blocks.lastEvent(block);
    long number = event.number;
    for (int steps = 0; steps < reach && number != edge; steps++) {
      Event next = event.run.events.get(number + step);
      if (next == null || !alike.test(next)) {
        break;
      }
      number += step;
    }
    return number;
  }

  int bytes() {
    return 1 + 2 * Long.BYTES + CODEC.size(gone);
  }

  @Override
  public void write(ByteBuf out) {
    CODEC.write(
        out.writeByte(ItemKind.BLOCK_TALLY.ordinal()).writeLong(run).writeLong(block), gone);
  }

  /** Reads what {@link #write} wrote after the kind. */
  static BlockTally read(ByteBuf in) {
    BlockTally tally = new BlockTally(in.readLong(), in.readLong());
    tally.gone = CODEC.read(in);
    return tally;
  }
}
