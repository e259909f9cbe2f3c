package org.evbuf.server.cluster;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.evbuf.server.events.BlockRetention.Progress;

/**
 * The controller's count of the blocks that are final in every group. It goes in rounds, each of
 * which ends when all groups' owners have spoken. None of it is replicated.
 */
final class BlockCensus {
  private final BitSet heard = new BitSet();
  private Map<Long, Progress> round = new HashMap<>();
  private Map<Long, Progress> lastRound = Map.of();
  private final Map<Long, Progress> agreed = new HashMap<>();

  /**
   * Takes the progress of some of the cluster's groups, and returns that of all in the same runs.
   */
  List<Progress> hear(List<Integer> groups, List<Progress> least, int groupsInMap) {
    groups.stream().filter(group -> group > 0 && group < groupsInMap).forEach(heard::set);
    least.forEach(each -> round.merge(each.run(), each, Progress::least));
    if (heard.nextClearBit(1) >= groupsInMap) {
      endRound();
    }
    return least.stream().flatMap(each -> Stream.ofNullable(agreed.get(each.run()))).toList();
  }

  /** It takes two, as a group that spoke before a block's close may have begun an event since. */
  private void endRound() {
    agreed.clear();
    for (Progress before : lastRound.values()) {
      agreed.put(before.run(), before.least(round.getOrDefault(before.run(), before)));
    }
    lastRound = round;
    round = new HashMap<>();
    heard.clear();
  }
}
