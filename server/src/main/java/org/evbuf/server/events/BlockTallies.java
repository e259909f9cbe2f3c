package org.evbuf.server.events;

import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.evbuf.protocol.BlockLedger;
import org.evbuf.protocol.BlockShare;
import org.evbuf.protocol.EventSpans;
import org.evbuf.protocol.wire.Codec;
import org.evbuf.server.store.Item;
import org.jspecify.annotations.Nullable;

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

    /** The blocks of those that aren't known to be final. */
    final NavigableSet<Long> unfinished = new TreeSet<>(Long::compareUnsigned);

    /** By first block. None is below {@link #firstBlock}. */
    final NavigableMap<Long, ForgottenBlocks> forgotten = new TreeMap<>(Long::compareUnsigned);

    /** The blocks below this one are forgotten. */
    long firstBlock;

    /** Those below this one are final in every group. */
    long firstUnfinished;

    /** See {@link StreamTally}. */
    final List<String> spanStreams = new ArrayList<>();

    int bytes() {
      return 3 * Long.BYTES + NAMES.size(new Names(spanStreams));
    }

    boolean forgot(long block) {
      Map.Entry<Long, ForgottenBlocks> before = forgotten.floorEntry(block);
      return Long.compareUnsigned(block, firstBlock) < 0
          || (before != null && before.getValue().reaches(block));
    }

    /** The next forgotten stretch, if it is below that block and no tally lies between. */
    @Nullable ForgottenBlocks joinable(ForgottenBlocks stretch, long belowBlock) {
      Map.Entry<Long, ForgottenBlocks> next = forgotten.higherEntry(stretch.first);
      return next != null
              && Long.compareUnsigned(next.getKey(), belowBlock) < 0
              && byBlock.subMap(stretch.last, next.getKey()).isEmpty()
          ? next.getValue()
          : null;
    }
  }

  private record Names(List<String> all) {}

  private static final Codec<Names> NAMES = Codec.of(Names.class);

  final BlockRetention retention;

  private final EventIndex index;

  /** The oldest comes first. */
  private final Map<Long, OfRun> byRun = new LinkedHashMap<>();

  private final List<BlockTally> unlinked = new ArrayList<>();
  private final List<ForgottenBlocks> unlinkedForgotten = new ArrayList<>();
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
      tallies.unfinished.add(block);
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
    if (tallies == null ? run.ended() > 0 : tallies.forgot(block)) {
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

  /** The runs for which {@link #finish} may have work. */
  List<Long> unfinishedRuns() {
    List<Long> runs = new ArrayList<>();
    byRun.forEach(
        (run, tallies) -> {
          if (!tallies.unfinished.isEmpty()
              || tallies.forgotten.ceilingKey(tallies.firstUnfinished) != null) {
            runs.add(run);
          }
        });
    return runs;
  }

  /** Whether it is worth an entry that these blocks are final. */
  boolean awaits(long run, DoneBlocks.Stretch done) {
    OfRun tallies = byRun.get(run);
    if (tallies == null) {
      return false;
    }
    return !tallies.unfinished.subSet(done.first(), done.below()).isEmpty()
        || tallies.forgotten.subMap(done.first(), done.below()).values().stream()
            .anyMatch(
                each ->
                    (done.first() == 0 && each.reaches(tallies.firstUnfinished))
                        || tallies.joinable(each, done.below()) != null);
  }

  void finish(long run, List<DoneBlocks.Stretch> stretches) {
    OfRun tallies = byRun.get(run);
    if (tallies == null) {
      return;
    }
    for (DoneBlocks.Stretch done : stretches) {
      Set<Long> blocks = tallies.unfinished.subSet(done.first(), done.below());
      for (long block : blocks) {
        BlockTally tally = Objects.requireNonNull(tallies.byBlock.get(block));
        index.snapshot.touch(tally);
        tally.finalMs = index.counters.timeMs;
      }
      blocks.clear();
      if (done.first() == 0) {
        tallies.firstUnfinished = DoneBlocks.higher(tallies.firstUnfinished, done.below());
      }
      joinForgotten(tallies, done);
    }
    tidy(tallies);
  }

  void forget(long run, long belowBlock, long finalByMs) {
    OfRun tallies = byRun.get(run);
    if (tallies == null) {
      return;
    }
    for (BlockTally tally : List.copyOf(tallies.byBlock.headMap(belowBlock).values())) {
      if (tally.isFinal() && tally.finalMs <= finalByMs) {
        tallies.byBlock.remove(tally.block);
        drop(tally);
        // A salvage can bring events back to a forgotten block.
        if (!tallies.forgot(tally.block)) {
          add(tallies, new ForgottenBlocks(run, tally.block, tally.block));
        }
      }
    }
    joinForgotten(tallies, new DoneBlocks.Stretch(0, tallies.firstUnfinished));
    tidy(tallies);
  }

  /** A block without a tally may still hold events, so only final ones are joined over. */
  private void joinForgotten(OfRun tallies, DoneBlocks.Stretch done) {
    for (long first : List.copyOf(tallies.forgotten.subMap(done.first(), done.below()).keySet())) {
      ForgottenBlocks stretch = tallies.forgotten.get(first);
      while (stretch != null) {
        ForgottenBlocks next = tallies.joinable(stretch, done.below());
        if (next == null) {
          break;
        }
        remove(tallies, stretch);
        remove(tallies, next);
        stretch = new ForgottenBlocks(stretch.run, stretch.first, next.last);
        add(tallies, stretch);
      }
    }
  }

  /** Once all earlier blocks are forgotten too, a stretch needs no item. */
  private void tidy(OfRun tallies) {
    for (ForgottenBlocks stretch :
        List.copyOf(tallies.forgotten.headMap(tallies.firstUnfinished).values())) {
      if (tallies.byBlock.lowerKey(stretch.first) == null) {
        remove(tallies, stretch);
        tallies.firstBlock = stretch.last + 1;
      }
    }
    byRun
        .entrySet()
        .removeIf(
            each ->
                each.getValue().byBlock.isEmpty()
                    && each.getValue().forgotten.isEmpty()
                    && index.runs.isRetired(each.getKey()));
    onRunsChanged();
  }

  private void add(OfRun tallies, ForgottenBlocks stretch) {
    index.snapshot.touch(stretch);
    tallies.forgotten.put(stretch.first, stretch);
    countForgotten(1);
  }

  private void remove(OfRun tallies, ForgottenBlocks stretch) {
    index.snapshot.remove(stretch);
    tallies.forgotten.remove(stretch.first);
    countForgotten(-1);
  }

  private void countForgotten(long change) {
    savedBytes += change * ForgottenBlocks.BYTES;
    heapBytes += change * ForgottenBlocks.HEAP_BYTES;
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
        tallies.unfinished.stream()
            .mapToLong(block -> Objects.requireNonNull(tallies.byBlock.get(block)).heapBytes())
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
                run ->
                    run.byBlock.values().stream().mapToLong(tally -> tally.digest(run.spanStreams)))
            .sum()
        + forgotten().mapToLong(each -> Objects.hash(each.run, each.first, each.last)).sum();
  }

  /** Each run's come in order. */
  Stream<BlockTally> tallies() {
    return byRun.values().stream().flatMap(run -> run.byBlock.values().stream());
  }

  private Stream<ForgottenBlocks> forgotten() {
    return byRun.values().stream().flatMap(run -> run.forgotten.values().stream());
  }

  Stream<Item> items() {
    return byRun.isEmpty()
        ? Stream.of()
        : Stream.concat(Stream.of(this), Stream.concat(tallies(), forgotten()));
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
    } else if (kind == ItemKind.FORGOTTEN_BLOCKS) {
      ForgottenBlocks stretch = ForgottenBlocks.read(in);
      unlinkedForgotten.add(stretch);
      return stretch;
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
    linkForgotten();
    for (BlockTally tally : unlinked) {
      count(tally, 1);
      OfRun tallies = byRun.get(tally.run);
      BlockTally outdated =
          tallies == null || tallies.forgot(tally.block)
              ? tally
              : tallies.byBlock.put(tally.block, tally);
      if (outdated != null) {
        drop(outdated);
      }
    }
    unlinked.clear();
    for (OfRun tallies : byRun.values()) {
      tallies.byBlock.values().stream()
          .filter(tally -> !tally.isFinal())
          .forEach(tally -> tallies.unfinished.add(tally.block));
    }
  }

  /** Stretches only grow, so an old one lies within a current one. Of equals, the last counts. */
  private void linkForgotten() {
    Collections.reverse(unlinkedForgotten);
    unlinkedForgotten.sort(
        Comparator.comparing(each -> each.last - each.first, (a, b) -> Long.compareUnsigned(b, a)));
    for (ForgottenBlocks stretch : unlinkedForgotten) {
      OfRun tallies = byRun.get(stretch.run);
      if (tallies == null || tallies.forgot(stretch.first)) {
        index.snapshot.remove(stretch);
      } else {
        tallies.forgotten.put(stretch.first, stretch);
        countForgotten(1);
      }
    }
    unlinkedForgotten.clear();
  }
}
