package org.evbuf.server.controller;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.evbuf.protocol.Blocks;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Ending;
import org.evbuf.protocol.RunRecord;
import org.evbuf.protocol.RunSettings;

/**
 * Keeps the {@link Ending endings} that name a last event through their closes. A run's stays for
 * good. A block's stays while it is among the newest, since a group may skip revisions, and takes
 * it into the block's ledger only with the close.
 */
final class LastEvents {
  private LastEvents() {}

  /** The settings once this block and all before it are closed. */
  static RunSettings closingBlocks(ClusterMap map, RunSettings before, long block) {
    Blocks blocks = before.blocks().closedThrough(block);
    RunSettings after = before.withBlocks(blocks);
    return keeping(map, after, ofBlocks(before, blocks::isClosed));
  }

  /** The settings once the run is closing. */
  static RunSettings closingRun(ClusterMap map, RunSettings before) {
    return keeping(
        map,
        withoutCloses(before),
        Stream.concat(ofBlocks(before, any -> true), ofRun(before).stream()));
  }

  /** The record once all its groups have closed the run. */
  static RunRecord closedRun(ClusterMap map, RunRecord closing) {
    return closing.closed(closing.lastEvent().filter(any -> map.level() >= Ending.KEPT_FROM_LEVEL));
  }

  /** As a run is opened, and as the map packs closed runs, whose blocks are all closed anyway. */
  static RunSettings withoutCloses(RunSettings settings) {
    return settings.withEndings(List.of()).withBlockSize(settings.blocks().size());
  }

  /** Of a closed run or block. A block's own ending stays true if its run's came before it. */
  static boolean contradicts(Ending ending, Ending kept, RunSettings settings) {
    boolean cutShort =
        ending.block().isPresent()
            && Long.compareUnsigned(kept.lastEvent(), ending.lastEvent()) < 0
            && ofRun(settings).filter(run -> run.lastEvent() == kept.lastEvent()).isPresent();
    return ending.hasLastEvent() && kept.lastEvent() != ending.lastEvent() && !cutShort;
  }

  private static RunSettings keeping(ClusterMap map, RunSettings after, Stream<Ending> kept) {
    return map.level() < Ending.KEPT_FROM_LEVEL
        ? after
        : after.withEndings(Stream.concat(kept, after.endings().stream()).toList());
  }

  private static Optional<Ending> ofRun(RunSettings settings) {
    return settings.endingOf(Optional.empty()).filter(Ending::hasLastEvent);
  }

  /**
   * The run's last event is also that of its block, unless that was closed before: a final ledger
   * never changes. For the same reason a block that the run's ending has shut out gets none.
   */
  private static Stream<Ending> ofBlocks(RunSettings before, LongPredicate closed) {
    Blocks blocks = before.blocks();
    Optional<Ending> ofRun = ofRun(before);
    Stream<Ending> implied =
        ofRun.stream()
            .filter(run -> blocks.exist() && !blocks.shutOut(run.lastEvent()))
            .map(run -> run.forBlock(blocks.of(run.lastEvent())));
    Map<Long, Ending> byBlock = new TreeMap<>(Long::compareUnsigned);
    for (Ending ending : Stream.concat(before.endings().stream(), implied).toList()) {
      ending
          .block()
          .filter(block -> closed.test(block) && ending.hasLastEvent())
          .filter(
              block ->
                  blocks.isClosed(block)
                      || ofRun.stream()
                          .noneMatch(run -> run.shutsOut(blocks.firstEvent(block), blocks)))
          .ifPresent(block -> byBlock.merge(block, ending, LastEvents::earlier));
    }
    // No group has yet seen those that close now, and with the run's own they may be one more.
    long closedBefore = byBlock.keySet().stream().filter(blocks::isClosed).count();
    long surplus = Math.max(0, byBlock.size() - Ending.MOST_BLOCKS);
    return byBlock.values().stream().skip(Math.min(surplus, closedBefore));
  }

  private static Ending earlier(Ending one, Ending other) {
    return Long.compareUnsigned(one.lastEvent(), other.lastEvent()) <= 0 ? one : other;
  }
}
