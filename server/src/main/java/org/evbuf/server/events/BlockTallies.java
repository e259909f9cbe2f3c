package org.evbuf.server.events;

import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.evbuf.protocol.BlockLedger;
import org.evbuf.protocol.BlockShare;
import org.evbuf.protocol.EventSpans;
import org.evbuf.protocol.wire.Codec;
import org.evbuf.server.store.Item;

/**
 * A group's {@link BlockTally tallies}. They outlast their runs, for as long as {@link
 * BlockRetention} says. As an item it lists those that count, since a checkpoint may keep old
 * copies of the others.
 */
final class BlockTallies extends Item {
  /** The heap that tallies may keep for good. It is part of what an empty node takes. */
  static final int LASTING_BYTES = 768 << 10;

  private static final class OfRun {
    final NavigableMap<Long, BlockTally> byBlock = new TreeMap<>(Long::compareUnsigned);

    /** The blocks below this one are forgotten. */
    long firstBlock;

    /** Those below this one are final in every group. */
    long firstUnfinished;

    /** See {@link StreamTally}. */
    final List<String> spanStreams = new ArrayList<>();

    int bytes() {
      return 3 * Long.BYTES + NAMES.size(new Names(spanStreams));
    }
  }

  private record Names(List<String> all) {}

  private static final Codec<Names> NAMES = Codec.of(Names.class);

  final BlockRetention retention;

  private final EventIndex index;

  /** The oldest comes first. */
  private final Map<Long, OfRun> byRun = new LinkedHashMap<>();

  private final List<BlockTally> unlinked = new ArrayList<>();
  private long savedBytes;
  private long heapBytes;
  private long runBytes;

  BlockTallies(EventIndex index) {
    this.index = index;
    retention = new BlockRetention(index);
  }

  /** Call it while the event still has its streams. */
  void onGoing(Event event, BlockTally.Fate fate) {
    Run run = event.run;
    if (!run.blocks().exist()) {
      return;
    }
    OfRun tallies = byRun.get(run.number);
    if (tallies == null) {
      tallies = new OfRun();
      byRun.put(run.number, tallies);
      onRunsChanged();
    }
    long block = run.blocks().of(event.number);
    BlockTally tally = tallies.byBlock.get(block);
    if (tally == null) {
      tally = new BlockTally(run.number, block);
      tallies.byBlock.put(block, tally);
    } else {
      count(tally, -1);
    }
    index.snapshot.touch(tally);
    int names = tallies.spanStreams.size();
    tally.add(event, fate, tallies.spanStreams);
    count(tally, 1);
    if (tallies.spanStreams.size() > names) {
      onRunsChanged();
    }
  }

  private void count(BlockTally tally, long sign) {
    savedBytes += sign * tally.bytes();
    long bytes = sign * tally.heapBytes();
    heapBytes += bytes;
  }

  private void onRunsChanged() {
    index.snapshot.touch(this);
    countRuns();
  }

  private void countRuns() {
    runBytes = byRun.values().stream().mapToLong(OfRun::bytes).sum();
  }

  /** The group's share of a block's counts, unless it has been forgotten. */
  Optional<BlockLedger> ledger(Run run, long block) {
    OfRun tallies = byRun.get(run.number);
    if (tallies == null ? run.ended() > 0 : Long.compareUnsigned(block, tallies.firstBlock) < 0) {
      return Optional.empty();
    }

    long first = run.blocks().firstEvent(block);
    long last = run.blocks().lastEvent(block);
    List<Event> held = run.events.held(first, last).stream().toList();
    return Optional.of(
        new BlockLedger(
            new EventSpans.Span(first, last),
            run.config().shutsOut(first),
            index.salvage.touched(run.number),
            tallyOf(run, block).counts(held, tallies == null ? List.of() : tallies.spanStreams)));
  }

  /** Adds the lists of events to a {@link #ledger}. */
  BlockShare withEvents(Run run, BlockLedger ledger) {
    BlockTally tally = tallyOf(run, run.blocks().of(ledger.span().first()));
    List<Event> held =
        run.events.held(ledger.span().first(), ledger.span().last()).stream().toList();
    return new BlockShare(ledger, tally.begun(run, held), tally.incomplete(run, held));
  }

  private BlockTally tallyOf(Run run, long block) {
    OfRun tallies = byRun.get(run.number);
    BlockTally none = new BlockTally(run.number, block);
    return tallies == null ? none : tallies.byBlock.getOrDefault(block, none);
  }

  /** The runs that have a tally which is not known to be final, with the first such block. */
  Map<Long, Long> firstUnfinished() {
    Map<Long, Long> blocks = new TreeMap<>();
    byRun.forEach(
        (run, tallies) -> {
          Long block = tallies.byBlock.ceilingKey(tallies.firstUnfinished);
          if (block != null) {
            blocks.put(run, block);
          }
        });
    return blocks;
  }

  void finish(long run, long belowBlock) {
    OfRun tallies = byRun.get(run);
    if (tallies != null && Long.compareUnsigned(tallies.firstUnfinished, belowBlock) < 0) {
      for (BlockTally tally :
          tallies.byBlock.subMap(tallies.firstUnfinished, belowBlock).values()) {
        index.snapshot.touch(tally);
        tally.finalMs = index.counters.timeMs;
      }
      tallies.firstUnfinished = belowBlock;
      index.snapshot.touch(this);
    }
  }

  void forget(long run, long belowBlock) {
    OfRun tallies = byRun.get(run);
    if (tallies != null && Long.compareUnsigned(tallies.firstBlock, belowBlock) <= 0) {
      Map<Long, BlockTally> old = tallies.byBlock.headMap(belowBlock);
      old.values().forEach(this::drop);
      old.clear();
      tallies.firstBlock = belowBlock;
      byRun
          .entrySet()
          .removeIf(
              each -> each.getValue().byBlock.isEmpty() && index.runs.isRetired(each.getKey()));
      onRunsChanged();
    }
  }

  private void drop(BlockTally tally) {
    index.snapshot.remove(tally);
    count(tally, -1);
  }

  /** The heap beyond {@link #LASTING_BYTES}. */
  long excessBytes() {
    return Math.max(0, heapBytes + runBytes - LASTING_BYTES);
  }

  /** How much of that the run answers for. No worker could free its final ledgers. */
  long excessBytesOf(long run) {
    OfRun tallies = byRun.get(run);
    if (tallies == null || excessBytes() == 0) {
      return 0;
    }
    return Math.min(
        excessBytes(),
        tallies.byBlock.descendingMap().values().stream()
            .takeWhile(tally -> !tally.isFinal())
            .mapToLong(BlockTally::heapBytes)
            .sum());
  }

  Footprint footprint() {
    return byRun.isEmpty()
        ? Footprint.NONE
        : new Footprint(excessBytes(), 0, 1 + Integer.BYTES + runBytes + savedBytes, 0);
  }

  long digest() {
    return byRun.values().stream()
        .flatMapToLong(
            run -> run.byBlock.values().stream().mapToLong(tally -> tally.digest(run.spanStreams)))
        .sum();
  }

  /** Each run's come in order. */
  Stream<BlockTally> tallies() {
    return byRun.values().stream().flatMap(run -> run.byBlock.values().stream());
  }

  Stream<Item> items() {
    return byRun.isEmpty() ? Stream.of() : Stream.concat(Stream.of(this), tallies());
  }

  @Override
  public void write(ByteBuf out) {
    out.writeByte(ItemKind.TALLIED_RUNS.ordinal()).writeInt(byRun.size());
    byRun.forEach(
        (run, tallies) -> {
          out.writeLong(run).writeLong(tallies.firstBlock).writeLong(tallies.firstUnfinished);
          NAMES.write(out, new Names(tallies.spanStreams));
        });
  }

  Item read(ItemKind kind, ByteBuf in) {
    if (kind == ItemKind.PACKED_TALLY || kind == ItemKind.BLOCK_TALLY) {
      BlockTally tally = BlockTally.read(kind, in);
      unlinked.add(tally);
      return tally;
    }
    byRun.clear();
    for (int left = in.readInt(); left > 0; left--) {
      OfRun tallies = new OfRun();
      byRun.put(in.readLong(), tallies);
      tallies.firstBlock = in.readLong();
      if (kind == ItemKind.TALLIED_RUNS) {
        tallies.firstUnfinished = in.readLong();
        tallies.spanStreams.addAll(NAMES.read(in).all);
      }
    }
    countRuns();
    return this;
  }

  /** Keeps the last copy that was read of each tally that counts. */
  void link() {
    for (BlockTally tally : unlinked) {
      count(tally, 1);
      OfRun tallies = byRun.get(tally.run);
      BlockTally outdated =
          tallies == null || Long.compareUnsigned(tally.block, tallies.firstBlock) < 0
              ? tally
              : tallies.byBlock.put(tally.block, tally);
      if (outdated != null) {
        drop(outdated);
      }
    }
    unlinked.clear();
  }
}
