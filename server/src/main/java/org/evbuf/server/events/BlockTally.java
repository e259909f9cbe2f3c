package org.evbuf.server.events;

import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.evbuf.protocol.BlockCounts;
import org.evbuf.protocol.BlockShare;
import org.evbuf.protocol.BlockShare.Tail;
import org.evbuf.protocol.Blocks;
import org.evbuf.protocol.Incomplete;
import org.evbuf.protocol.wire.Codec;
import org.evbuf.server.store.Item;

/**
 * What a group remembers of the events of one block that have gone. In a checkpoint it grows only
 * as an event goes, which frees more, so it needs no room in a full buffer. Only a close at a last
 * event begins an empty one.
 */
final class BlockTally extends Item {
  enum Fate {
    DELETED,
    ARCHIVED,
    DISCARDED
  }

  static final long NOT_FINAL = -1;

  private static final Codec<BlockCounts> FORMAT_10 = Codec.of(BlockCounts.class);
  private static final int HEAP_BYTES = 400;

  final long run;
  final long block;

  /** The log time at which all groups were known to have finished the block. */
  long finalMs = NOT_FINAL;

  /** As far as these events go. It stays unknown once one has gone before its level. */
  Tail tail = Tail.UNKNOWN;

  private long deleted;
  private long archived;
  private long discarded;
  private long incomplete;
  private final StreamTally streams = new StreamTally();

  /** By place in {@link Run#shares}. */
  private final SlotNumbers[] begunNumbers = {SlotNumbers.NONE, SlotNumbers.NONE};

  private final SlotNumbers[] incompleteNumbers = {SlotNumbers.NONE, SlotNumbers.NONE};

  BlockTally(long run, long block) {
    this.run = run;
    this.block = block;
  }

  boolean isFinal() {
    return finalMs != NOT_FINAL;
  }

  void add(Event event, Fate fate, List<String> spanStreams) {
    tail = passing(tail, event);
    int share = event.run.config().isGuest(event.number) ? 1 : 0;
    begunNumbers[share] = begunNumbers[share].plus(event, any -> true);
    if (isIncomplete(event)) {
      incomplete++;
      incompleteNumbers[share] = incompleteNumbers[share].plus(event, BlockTally::isIncomplete);
    }
    switch (fate) {
      case DELETED -> deleted++;
      case DISCARDED -> discarded++;
      case ARCHIVED -> {
        archived++;
        streams.add(event, spanStreams);
      }
    }
  }

  /** The tail, once this event has begun. */
  static Tail passing(Tail tail, Event event) {
    Blocks blocks = event.run.blocks();
    long after = blocks.lastEvent(blocks.of(event.number)) - event.number;
    return after < tail.afterBegun() ? new Tail(tail.afterLast(), after) : tail;
  }

  private boolean hasTail() {
    return !tail.equals(Tail.UNKNOWN);
  }

  private static boolean isIncomplete(Event event) {
    return event.incomplete != Incomplete.NO;
  }

  /** With the block's held events, like the next two. */
  BlockCounts counts(List<Event> held, List<String> spanStreams) {
    List<Event> kept = held.stream().filter(Event::isKept).toList();
    return new BlockCounts(
        new BlockCounts.Events(deleted + archived + discarded + held.size(), Optional.empty()),
        new BlockCounts.Events(
            incomplete + held.stream().filter(BlockTally::isIncomplete).count(), Optional.empty()),
        held.size() - kept.size(),
        kept.size(),
        deleted,
        archived,
        discarded,
        streams.with(kept, spanStreams));
  }

  List<BlockShare.OfSlot> begun(Run of, List<Event> held) {
    return listed(of, begunNumbers, held);
  }

  List<BlockShare.OfSlot> incomplete(Run of, List<Event> held) {
    return listed(of, incompleteNumbers, held.stream().filter(BlockTally::isIncomplete).toList());
  }

  private static List<BlockShare.OfSlot> listed(Run run, SlotNumbers[] gone, List<Event> held) {
    List<BlockShare.OfSlot> lists = new ArrayList<>();
    for (int place = 0; place < (run.config().judged() ? 2 : 1); place++) {
      Share share = run.shares().get(place);
      Stream<Event> events = held.stream().filter(event -> share.has(event.number));
      lists.add(new BlockShare.OfSlot(share.slot(), gone[place].with(share, events)));
    }
    return lists;
  }

  int digest(List<String> spanStreams) {
    return Objects.hash(run, block, finalMs, counts(List.of(), spanStreams))
        + (hasTail() ? Objects.hash(tail.afterLast(), tail.afterBegun()) : 0);
  }

  int bytes() {
    int bytes = 1 + 7 * Long.BYTES + streams.bytes() + (hasTail() ? 2 * Long.BYTES : 0);
    for (int share = 0; share < begunNumbers.length; share++) {
      bytes += begunNumbers[share].bytes() + incompleteNumbers[share].bytes();
    }
    return bytes;
  }

  int heapBytes() {
    return HEAP_BYTES + bytes() + streams.heapBytes();
  }

  @Override
  public void write(ByteBuf out) {
    out.writeByte((hasTail() ? ItemKind.TALLY_WITH_TAIL : ItemKind.PACKED_TALLY).ordinal())
        .writeLong(run)
        .writeLong(block)
        .writeLong(finalMs);
    out.writeLong(deleted).writeLong(archived).writeLong(discarded).writeLong(incomplete);
    streams.write(out);
    for (int share = 0; share < begunNumbers.length; share++) {
      begunNumbers[share].write(out);
      incompleteNumbers[share].write(out);
    }
    if (hasTail()) {
      out.writeLong(tail.afterLast()).writeLong(tail.afterBegun());
    }
  }

  /** Reads what follows the kind. */
  static BlockTally read(ItemKind kind, ByteBuf in) {
    BlockTally tally = new BlockTally(in.readLong(), in.readLong());
    if (kind == ItemKind.BLOCK_TALLY) {
      tally.convert(FORMAT_10.read(in));
      return tally;
    }
    tally.finalMs = in.readLong();
    tally.deleted = in.readLong();
    tally.archived = in.readLong();
    tally.discarded = in.readLong();
    tally.incomplete = in.readLong();
    tally.streams.read(in);
    for (int share = 0; share < tally.begunNumbers.length; share++) {
      tally.begunNumbers[share] = SlotNumbers.read(in);
      tally.incompleteNumbers[share] = SlotNumbers.read(in);
    }
    if (kind == ItemKind.TALLY_WITH_TAIL) {
      tally.tail = new Tail(in.readLong(), in.readLong());
    }
    return tally;
  }

  /** Its lists had the numbers of both slots, so each serves for either. */
  private void convert(BlockCounts gone) {
    deleted = gone.deleted();
    archived = gone.archived();
    discarded = gone.discarded();
    incomplete = gone.incomplete().count();
    gone.streams().forEach(stream -> streams.add(stream.name(), stream.events()));
    Arrays.fill(begunNumbers, SlotNumbers.of(gone.begun().numbers()));
    Arrays.fill(incompleteNumbers, SlotNumbers.of(gone.incomplete().numbers()));
  }
}
