package org.evbuf.server.events;

import static org.evbuf.server.events.DoneBlocks.ALL_BLOCKS;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides when an owner forgets the ledgers of blocks. Their time starts when the block is final in
 * every group, since no manifest can be written before that, and the oldest go first.
 */
public final class BlockRetention {
  /** For an archiver that is away. */
  static final int KEPT_MS = 2 * 3_600_000;

  /** The least that is left of that, however fast ledgers fill the buffer. */
  static final int CROWDED_KEPT_MS = 60_000;

  /** In a crowded node, each look takes one part in so many of the ledgers. */
  private static final int CROWDED_PARTS = 4;

  private static final int LOOK_MS = 10_000;

  private final EventIndex index;
  private final Map<Long, Long> resumeBlocks = new HashMap<>();
  private List<DoneBlocks> ofAllGroups = List.of();
  private long lookedMs;
  private boolean crowded;

  BlockRetention(EventIndex index) {
    this.index = index;
  }

  /**
   * This group's, in each run with blocks that it holds events of, or awaits the others' word on.
   */
  public List<DoneBlocks> progress() {
    Set<Long> runs = new TreeSet<>(index.blocks.unfinishedRuns());
    index.active.inUse().stream()
        .filter(run -> run.blocks().exist() && run.events.heldCount() > 0)
        .forEach(run -> runs.add(run.number));
    return runs.stream().map(this::progressIn).toList();
  }

  /** Those before its first held event, and some from where the controller wants to hear more. */
  private DoneBlocks progressIn(long number) {
    Run run = index.runs.active(number);
    if (run == null) {
      return DoneBlocks.below(number, ALL_BLOCKS);
    }
    long closed = closedBelow(run);
    long resumeBlock = resumeBlocks.getOrDefault(number, 0L);
    List<DoneBlocks.Stretch> done = new ArrayList<>();
    long first = 0;
    for (int step = 0; Long.compareUnsigned(first, closed) < 0; step++) {
      if (step == DoneBlocks.MOST_STRETCHES) {
        return new DoneBlocks(number, done, first);
      }
      long below = DoneBlocks.lower(closed, firstHeldBlock(run, first));
      if (below != first) {
        done.add(new DoneBlocks.Stretch(first, below));
      }
      first = below == closed ? closed : DoneBlocks.higher(below + 1, resumeBlock);
    }
    return new DoneBlocks(number, done, 0);
  }

  private static long firstHeldBlock(Run run, long fromBlock) {
    if (Long.compareUnsigned(fromBlock, run.blocks().of(-1)) > 0) {
      return ALL_BLOCKS;
    }
    Iterator<Event> held = run.events.held(run.blocks().firstEvent(fromBlock), -1).iterator();
    return held.hasNext() ? run.blocks().of(held.next().number) : ALL_BLOCKS;
  }

  /** Takes the least {@link #progress} of all groups, and where they should look next. */
  public void hear(List<DoneBlocks> least) {
    ofAllGroups = least;
    resumeBlocks.clear();
    least.forEach(each -> resumeBlocks.put(each.run(), each.resumeBlock()));
  }

  /** Takes whether ledgers have a quarter of any replica's node. */
  public void setCrowded(boolean crowded) {
    this.crowded = crowded;
  }

  /** The fill is that of the group's fullest replica. */
  void addDue(long nowMs, int fillPermille, List<Command> commands) {
    if (!ofAllGroups.isEmpty()) {
      addFinishes(commands);
      ofAllGroups = List.of();
    }
    long excessBytes = index.blocks.excessBytes();
    if (excessBytes > 0 && Math.abs(nowMs - lookedMs) >= LOOK_MS) {
      lookedMs = nowMs;
      if (crowded && fillPermille >= RetryWindow.CROWDED_PERMILLE) {
        addForgets(nowMs - CROWDED_KEPT_MS, excessBytes / CROWDED_PARTS, commands);
      } else {
        addForgets(nowMs - KEPT_MS, excessBytes, commands);
      }
    }
  }

  private void addFinishes(List<Command> commands) {
    for (DoneBlocks heard : ofAllGroups) {
      List<DoneBlocks.Stretch> news =
          heard.done().stream()
              .filter(done -> index.blocks.awaits(heard.run(), done))
              .flatMap(done -> Stream.ofNullable(ownPartOf(heard.run(), done)))
              .toList();
      if (!news.isEmpty()) {
        commands.add(new Command.FinishStretches(heard.run(), news));
      }
    }
  }

  /** The controller may have spoken before this group had a say. */
  private DoneBlocks.@Nullable Stretch ownPartOf(long number, DoneBlocks.Stretch done) {
    Run run = index.runs.active(number);
    if (run == null) {
      return done;
    }
    long below = DoneBlocks.lower(closedBelow(run), firstHeldBlock(run, done.first()));
    DoneBlocks.Stretch own =
        new DoneBlocks.Stretch(done.first(), DoneBlocks.lower(below, done.below()));
    return own.isEmpty() || !index.blocks.awaits(number, own) ? null : own;
  }

  private static long closedBelow(Run run) {
    return run.config().closed() ? ALL_BLOCKS : run.blocks().closed();
  }

  private void addForgets(long finalBeforeMs, long excessBytes, List<Command> commands) {
    Iterator<BlockTallies.Forgettable> oldest =
        index
            .blocks
            .forgettable()
            .filter(each -> each.finalMs() < finalBeforeMs)
            .sorted(Comparator.comparingLong(BlockTallies.Forgettable::finalMs))
            .iterator();
    Map<Long, Command.ForgetLedgers> byRun = new LinkedHashMap<>();
    for (long left = excessBytes; left > 0 && oldest.hasNext(); ) {
      BlockTallies.Forgettable next = oldest.next();
      Command.ForgetLedgers older = byRun.get(next.run());
      long below = DoneBlocks.higher(next.belowBlock(), older == null ? 0 : older.belowBlock());
      byRun.put(next.run(), new Command.ForgetLedgers(next.run(), below, next.finalMs()));
      left -= next.heapBytes();
    }
    commands.addAll(byRun.values());
  }
}
