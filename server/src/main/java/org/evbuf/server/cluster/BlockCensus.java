package org.evbuf.server.cluster;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.evbuf.server.events.DoneBlocks;

/**
 * The controller's count of the blocks that are final in every group. It goes in rounds, each of
 * which ends when all groups' owners have spoken. None of it is replicated.
 *
 * <p>Where more blocks hold events than a message can list, it takes the groups through them a part
 * at a time.
 */
final class BlockCensus {
  /** One for the groups to hear of a part, two to agree on it, and one to spare. */
  private static final int ROUNDS_PER_PART = 4;

  private final BitSet heard = new BitSet();
  private Map<Long, DoneBlocks> round = new HashMap<>();
  private Map<Long, DoneBlocks> lastRound = Map.of();
  private final Map<Long, DoneBlocks> agreed = new HashMap<>();
  private final Map<Long, Long> resumeBlocks = new HashMap<>();
  private long rounds;

  /**
   * Takes the progress of some of the cluster's groups, and returns that of all in the same runs.
   */
  List<DoneBlocks> hear(List<Integer> groups, List<DoneBlocks> least, int groupsInMap) {
    groups.stream().filter(group -> group > 0 && group < groupsInMap).forEach(heard::set);
    least.forEach(each -> round.merge(each.run(), each, DoneBlocks::least));
    if (heard.nextClearBit(1) >= groupsInMap) {
      endRound();
    }
    return least.stream().flatMap(each -> Stream.ofNullable(agreed.get(each.run()))).toList();
  }

  /** It takes two, as a group that spoke before a block's close may have begun an event since. */
  private void endRound() {
    agreed.clear();
    resumeBlocks.keySet().retainAll(lastRound.keySet());
    boolean nextPart = ++rounds % ROUNDS_PER_PART == 0;
    for (DoneBlocks before : lastRound.values()) {
      DoneBlocks both = before.least(round.getOrDefault(before.run(), before));
      if (nextPart) {
        resumeBlocks.put(both.run(), both.resumeBlock());
      }
      agreed.put(both.run(), both.resumingAt(resumeBlocks.getOrDefault(both.run(), 0L)));
    }
    lastRound = round;
    round = new HashMap<>();
    heard.clear();
  }
}
