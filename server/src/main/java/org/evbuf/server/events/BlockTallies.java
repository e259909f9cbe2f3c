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
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.evbuf.protocol.BlockLedger;
import org.evbuf.protocol.BlockShare;
import org.evbuf.protocol.BlockShare.Tail;
import org.evbuf.protocol.Blocks;
import org.evbuf.protocol.Ending;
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

  private static final DoneBlocks.Stretch ALL = new DoneBlocks.Stretch(0, DoneBlocks.ALL_BLOCKS);

  private static final class OfRun {
    final NavigableMap<Long, BlockTally> byBlock = new TreeMap<>(Long::compareUnsigned);

    /** The blocks of those that aren't known to be final. */
    final NavigableSet<Long> unfinished = new TreeSet<>(Long::compareUnsigned);

    /** By first block. None is below {@link #firstBlock}. */
    final NavigableMap<Long, ForgottenBlocks> forgotten = new TreeMap<>(Long::compareUnsigned);

    /** The blocks below this one are forgotten. */
    long firstBlock;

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

    long gapStartOf(ForgottenBlocks stretch) {
      Long tally = byBlock.lowerKey(stretch.first);
      Map.Entry<Long, ForgottenBlocks> before = forgotten.lowerEntry(stretch.first);
      long start = DoneBlocks.higher(firstBlock, tally == null ? 0 : tally + 1);
      return DoneBlocks.higher(start, before == null ? 0 : before.getValue().last + 1);
    }

    /** The stretches whose gaps are among these blocks, and weren't known to be final. */
    Stream<ForgottenBlocks> withGapsIn(DoneBlocks.Stretch done) {
      return forgotten.subMap(done.first(), false, done.below(), true).values().stream()
          .filter(each -> !each.isGapFinal() && gapStartOf(each) != each.first)
          .filter(each -> Long.compareUnsigned(done.first(), gapStartOf(each)) <= 0);
    }
  }

  /** What a {@link #forget} of that time and block would free. */
  record Forgettable(long run, long belowBlock, long finalMs, int heapBytes) {}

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
    if (run.blocks().exist()) {
      change(run, run.blocks().of(event.number), (tally, names) -> tally.add(event, fate, names));
    }
  }

  /**
   * Takes the last events of the blocks that a run's new config closes into their tallies, which
   * last as long as their ledgers must. The run keeps only the endings that are under way.
   */
  void takeLastEvents(Run run, Blocks closedBefore) {
    RunConfig config = run.config();
    if (!keepsTails() || config.settings().endings().isEmpty()) {
      return;
    }
    Blocks blocks = config.settings().blocks();
    List<Ending> open = config.closed() ? List.of() : config.settings().openEndings();
    for (Ending ending : config.settings().endings()) {
      long block = ending.block().orElse(0L);
      if (ending.block().isPresent()
          && ending.hasLastEvent()
          && !open.contains(ending)
          && !closedBefore.isClosed(block)
          && remembers(run, block)
          && config.mayHoldAny(blocks.firstEvent(block), blocks.lastEvent(block))) {
        long after = blocks.lastEvent(block) - ending.lastEvent();
        change(run, block, (tally, names) -> tally.tail = new Tail(after, tally.tail.afterBegun()));
      }
    }
    run.setConfig(config.withSettings(config.settings().withEndings(open)));
  }

  private boolean keepsTails() {
    return index.counters.level >= Ending.KEPT_FROM_LEVEL;
  }

  private BlockTally empty(Run run, long block) {
    BlockTally tally = new BlockTally(run.number, block);
    if (keepsTails()) {
      tally.tail = new Tail(0, run.blocks().size());
    }
    return tally;
  }

  /** The change is also given the run's {@link OfRun#spanStreams}, and may add to them. */
  private void change(Run run, long block, BiConsumer<BlockTally, List<String>> change) {
    OfRun tallies = byRun.get(run.number);
    if (tallies == null) {
      tallies = new OfRun();
      byRun.put(run.number, tallies);
      onRunsChanged();
    }
    BlockTally tally = tallies.byBlock.get(block);
    if (tally == null) {
      tally = empty(run, block);
      tallies.byBlock.put(block, tally);
      tallies.unfinished.add(block);
    } else {
      count(tally, -1);
    }
    index.snapshot.touch(tally);
    int names = tallies.spanStreams.size();
    change.accept(tally, tallies.spanStreams);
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
    if (!remembers(run, block)) {
      return Optional.empty();
    }

    OfRun tallies = byRun.get(run.number);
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

  private boolean remembers(Run run, long block) {
    OfRun tallies = byRun.get(run.number);
    return tallies == null ? run.ended() == 0 : !tallies.forgot(block);
  }

  /** Adds the lists of events to a {@link #ledger}. */
  BlockShare withEvents(Run run, BlockLedger ledger) {
    BlockTally tally = tallyOf(run, run.blocks().of(ledger.span().first()));
    List<Event> held =
        run.events.held(ledger.span().first(), ledger.span().last()).stream().toList();
    Tail tail = tally.tail;
    for (Event event : held) {
      tail = BlockTally.passing(tail, event);
    }
    return new BlockShare(ledger, tally.begun(run, held), tally.incomplete(run, held), tail);
  }

  private BlockTally tallyOf(Run run, long block) {
    OfRun tallies = byRun.get(run.number);
    BlockTally none = empty(run, block);
    return tallies == null ? none : tallies.byBlock.getOrDefault(block, none);
  }

  /** The runs for which {@link #finish} may have work. */
  List<Long> unfinishedRuns() {
    return byRun.keySet().stream().filter(run -> awaits(run, ALL)).toList();
  }

  /** Whether it is worth an entry that these blocks are final. */
  boolean awaits(long run, DoneBlocks.Stretch done) {
    OfRun tallies = byRun.get(run);
    return tallies != null
        && (!tallies.unfinished.subSet(done.first(), done.below()).isEmpty()
            || tallies.withGapsIn(done).findAny().isPresent()
            || endsRun(run, tallies, done));
  }

  /** Whether the blocks after a retired run's last tally are all that it has left, and are done. */
  private boolean endsRun(long run, OfRun tallies, DoneBlocks.Stretch done) {
    return tallies.byBlock.isEmpty()
        && tallies.forgotten.isEmpty()
        && index.runs.isRetired(run)
        && done.equals(ALL);
  }

  void finish(long run, List<DoneBlocks.Stretch> stretches) {
    OfRun tallies = byRun.get(run);
    if (tallies == null) {
      return;
    }
    long nowMs = index.counters.timeMs;
    for (DoneBlocks.Stretch done : stretches) {
      Set<Long> blocks = tallies.unfinished.subSet(done.first(), done.below());
      for (long block : blocks) {
        BlockTally tally = Objects.requireNonNull(tallies.byBlock.get(block));
        index.snapshot.touch(tally);
        tally.finalMs = nowMs;
      }
      blocks.clear();
      for (ForgottenBlocks stretch : tallies.withGapsIn(done).toList()) {
        index.snapshot.touch(stretch);
        stretch.gapFinalMs = nowMs;
      }
      if (endsRun(run, tallies, done)) {
        // No block has this number, so they are all its gap.
        add(tallies, new ForgottenBlocks(run, ALL.below() - 1, ALL.below() - 1, nowMs));
      }
    }
  }

  Stream<Forgettable> forgettable() {
    return Stream.concat(
        tallies()
            .filter(BlockTally::isFinal)
            .map(each -> new Forgettable(each.run, each.block + 1, each.finalMs, each.heapBytes())),
        forgotten()
            .filter(ForgottenBlocks::isGapFinal)
            .map(
                each -> new Forgettable(each.run, 0, each.gapFinalMs, ForgottenBlocks.HEAP_BYTES)));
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
          add(tallies, new ForgottenBlocks(run, tally.block, tally.block, BlockTally.NOT_FINAL));
        }
      }
    }
    for (ForgottenBlocks stretch : List.copyOf(tallies.forgotten.values())) {
      long start = tallies.gapStartOf(stretch);
      if (start == stretch.first || (stretch.isGapFinal() && stretch.gapFinalMs <= finalByMs)) {
        extend(tallies, stretch, start);
      }
    }
    if (tallies.firstBlock == ALL.below() && tallies.byBlock.isEmpty()) {
      byRun.remove(run);
    }
    onRunsChanged();
  }

  /** Makes the stretch begin there, and joins it to what is forgotten just before. */
  private void extend(OfRun tallies, ForgottenBlocks stretch, long start) {
    Map.Entry<Long, ForgottenBlocks> lower = tallies.forgotten.lowerEntry(stretch.first);
    if (start == tallies.firstBlock) {
      remove(tallies, stretch);
      tallies.firstBlock = stretch.last + 1;
    } else if (lower != null && lower.getValue().last + 1 == start) {
      ForgottenBlocks before = lower.getValue();
      remove(tallies, before);
      remove(tallies, stretch);
      add(tallies, new ForgottenBlocks(stretch.run, before.first, stretch.last, before.gapFinalMs));
    } else if (start != stretch.first) {
      remove(tallies, stretch);
      add(tallies, new ForgottenBlocks(stretch.run, start, stretch.last, BlockTally.NOT_FINAL));
    }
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
        + forgotten()
            .mapToLong(each -> Objects.hash(each.run, each.first, each.last, each.gapFinalMs))
            .sum();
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
          // The third number has had no use since format 11.
          out.writeLong(run).writeLong(tallies.firstBlock).writeLong(0);
          NAMES.write(out, new Names(tallies.spanStreams));
        });
  }

  Item read(ItemKind kind, ByteBuf in) {
    if (kind == ItemKind.TALLY_WITH_TAIL
        || kind == ItemKind.PACKED_TALLY
        || kind == ItemKind.BLOCK_TALLY) {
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
        in.skipBytes(Long.BYTES);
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
