package org.evbuf.server.events;

import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.evbuf.protocol.BlockLedger;
import org.evbuf.protocol.EventSpans;
import org.evbuf.server.store.Item;

/**
 * A group's {@link BlockTally tallies}. They outlast their runs, until newer ones need the room. As
 * an item it lists those that count, since a checkpoint may keep old copies of the others.
 */
final class BlockTallies extends Item {
  /** What the tallies of final blocks may take in a checkpoint. */
  static final int MAX_FINAL_BYTES = 256 << 10;

  private static final int HEAP_PER_SAVED_BYTE = 3;

  private static final class OfRun {
    final NavigableMap<Long, BlockTally> byBlock = new TreeMap<>(Long::compareUnsigned);

    /** The blocks below this one are forgotten. */
    long firstBlock;
  }

  private final EventIndex index;

  /** The oldest comes first. */
  private final Map<Long, OfRun> byRun = new LinkedHashMap<>();

  private final List<BlockTally> unlinked = new ArrayList<>();
  private long tallyBytes;

  BlockTallies(EventIndex index) {
    this.index = index;
  }

  /** Call it while the event still has its streams. */
  void onGoing(Event event, BlockTally.Fate fate) {
    Run run = event.run;
    if (!run.blocks().exist()) {
      return;
    }
    if (!byRun.containsKey(run.number)) {
      index.snapshot.touch(this);
    }
    OfRun tallies = byRun.computeIfAbsent(run.number, first -> new OfRun());
    long block = run.blocks().of(event.number);
    BlockTally tally = tallies.byBlock.get(block);
    if (tally == null) {
      tally = new BlockTally(run.number, block);
      tallies.byBlock.put(block, tally);
    } else {
      tallyBytes -= tally.bytes();
    }
    index.snapshot.touch(tally);
    tally.add(event, fate);
    tallyBytes += tally.bytes();
  }

  /** The group's share of a block's ledger, unless it has been forgotten. */
  Optional<BlockLedger> ledger(Run run, long block) {
    OfRun tallies = byRun.get(run.number);
    if (tallies == null ? run.ended() > 0 : Long.compareUnsigned(block, tallies.firstBlock) < 0) {
      return Optional.empty();
    }
    BlockTally none = new BlockTally(run.number, block);
    BlockTally tally = tallies == null ? none : tallies.byBlock.getOrDefault(block, none);
    long first = run.blocks().firstEvent(block);
    long last = run.blocks().lastEvent(block);
    return Optional.of(
        new BlockLedger(
            new EventSpans.Span(first, last),
            run.config().shutsOut(first),
            index.salvage.gapsOf(run.number).anyMatch(gap -> gap.mayHaveLost(first, last)),
            tally.with(run.events.held(first, last).stream())));
  }

  /** Call it after a close and when a run retires, which is what lets final blocks pile up. */
  void forgetOldest() {
    if (tallyBytes <= MAX_FINAL_BYTES) {
      return;
    }
    List<BlockTally> finals =
        byRun.values().stream()
            .flatMap(run -> run.byBlock.values().stream().takeWhile(this::isFinal))
            .toList();
    long bytes = finals.stream().mapToLong(BlockTally::bytes).sum();
    for (int next = 0; bytes > MAX_FINAL_BYTES; next++) {
      BlockTally tally = finals.get(next);
      OfRun tallies = Objects.requireNonNull(byRun.get(tally.run));
      tallies.byBlock.remove(tally.block);
      tallies.firstBlock = tally.block + 1;
      bytes -= tally.bytes();
      drop(tally);
    }
    byRun
        .entrySet()
        .removeIf(run -> run.getValue().byBlock.isEmpty() && index.runs.isRetired(run.getKey()));
    index.snapshot.touch(this);
  }

  /** With all before it, since a block of which no event has gone has no tally to stop at. */
  private boolean isFinal(BlockTally tally) {
    Run run = index.runs.active(tally.run);
    if (run == null) {
      return true;
    }
    return run.config().shutsOut(run.blocks().firstEvent(tally.block))
        && !run.events.held(0, run.blocks().lastEvent(tally.block)).iterator().hasNext();
  }

  private void drop(BlockTally tally) {
    index.snapshot.remove(tally);
    tallyBytes -= tally.bytes();
  }

  /** No delete frees the heap of final blocks, so that is part of what an empty node takes. */
  Footprint footprint() {
    if (byRun.isEmpty()) {
      return Footprint.NONE;
    }
    long bytes = tallyBytes + 1 + Integer.BYTES + 2L * Long.BYTES * byRun.size();
    return new Footprint(
        HEAP_PER_SAVED_BYTE * Math.max(0, tallyBytes - MAX_FINAL_BYTES), 0, bytes, 0);
  }

  long digest() {
    return tallies().mapToLong(tally -> Objects.hash(tally.run, tally.block, tally.gone())).sum();
  }

  private Stream<BlockTally> tallies() {
    return byRun.values().stream().flatMap(run -> run.byBlock.values().stream());
  }

  Stream<Item> items() {
    return byRun.isEmpty() ? Stream.of() : Stream.concat(Stream.of(this), tallies());
  }

  @Override
  public void write(ByteBuf out) {
    out.writeByte(ItemKind.BLOCK_TALLIES.ordinal()).writeInt(byRun.size());
    byRun.forEach((run, tallies) -> out.writeLong(run).writeLong(tallies.firstBlock));
  }

  Item read(ItemKind kind, ByteBuf in) {
    if (kind == ItemKind.BLOCK_TALLY) {
      BlockTally tally = BlockTally.read(in);
      unlinked.add(tally);
      return tally;
    }
    byRun.clear();
    for (int left = in.readInt(); left > 0; left--) {
      OfRun tallies = new OfRun();
      byRun.put(in.readLong(), tallies);
      tallies.firstBlock = in.readLong();
    }
    return this;
  }

  /** Keeps the last copy that was read of each tally that counts. */
  void link() {
    for (BlockTally tally : unlinked) {
      tallyBytes += tally.bytes();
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
