package org.evbuf.server.events;

import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * Decides when an owner forgets the ledgers of blocks. Their time starts when the block is final in
 * every group, since no manifest can be written before that, and the oldest go first.
 */
public final class BlockRetention {
  /** For an archiver that is away. */
  static final int KEPT_MS = 2 * 3_600_000;

  /** The least that is left of that, however fast ledgers fill the buffer. */
  static final int CROWDED_KEPT_MS = 60_000;

  private static final int CROWDED_PERMILLE = 750;

  /** In a crowded node, each look takes one part in so many of the ledgers. */
  private static final int CROWDED_PARTS = 4;

  private static final int LOOK_MS = 10_000;
  private static final long ALL_BLOCKS = -1;

  /** The run's blocks below this one, unsigned, are closed and have no events left. */
  public record Progress(long run, long belowBlock) {
    public Progress least(Progress other) {
      return Long.compareUnsigned(belowBlock, other.belowBlock) <= 0 ? this : other;
    }
  }

  private final EventIndex index;
  private List<Progress> ofAllGroups = List.of();
  private long lookedMs;
  private boolean crowded;

  BlockRetention(EventIndex index) {
    this.index = index;
  }

  /**
   * This group's, in each run with blocks that it holds events of, or awaits the others' word on.
   */
  public List<Progress> progress() {
    Set<Long> runs = new TreeSet<>(index.blocks.firstUnfinished().keySet());
    index.active.inUse().stream()
        .filter(run -> run.blocks().exist() && run.events.heldCount() > 0)
        .forEach(run -> runs.add(run.number));
    return runs.stream().map(this::progressIn).toList();
  }

  private Progress progressIn(long number) {
    Run run = index.runs.active(number);
    if (run == null) {
      return new Progress(number, ALL_BLOCKS);
    }
    Progress closed =
        new Progress(number, run.config().closed() ? ALL_BLOCKS : run.blocks().closed());
    Iterator<Event> held = run.events.held().iterator();
    return held.hasNext()
        ? closed.least(new Progress(number, run.blocks().of(held.next().number)))
        : closed;
  }

  /** Takes the least {@link #progress} of all groups. */
  public void hear(List<Progress> least) {
    ofAllGroups = least;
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
      if (crowded && fillPermille >= CROWDED_PERMILLE) {
        addForgets(nowMs - CROWDED_KEPT_MS, excessBytes / CROWDED_PARTS, commands);
      } else {
        addForgets(nowMs - KEPT_MS, excessBytes, commands);
      }
    }
  }

  private void addFinishes(List<Command> commands) {
    Map<Long, Long> waiting = index.blocks.firstUnfinished();
    for (Progress heard : ofAllGroups) {
      Long first = waiting.get(heard.run);
      long below = heard.least(progressIn(heard.run)).belowBlock;
      if (first != null && Long.compareUnsigned(first, below) < 0) {
        commands.add(new Command.FinishBlocks(heard.run, below));
      }
    }
  }

  private void addForgets(long finalBeforeMs, long excessBytes, List<Command> commands) {
    Iterator<BlockTally> oldest =
        index
            .blocks
            .tallies()
            .filter(tally -> tally.isFinal() && tally.finalMs < finalBeforeMs)
            .sorted(Comparator.comparingLong(tally -> tally.finalMs))
            .iterator();
    Map<Long, Command> byRun = new LinkedHashMap<>();
    for (long left = excessBytes; left > 0 && oldest.hasNext(); ) {
      BlockTally tally = oldest.next();
      byRun.put(tally.run, new Command.ForgetBlocks(tally.run, tally.block + 1));
      left -= tally.heapBytes();
    }
    commands.addAll(byRun.values());
  }
}
