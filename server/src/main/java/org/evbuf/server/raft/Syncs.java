package org.evbuf.server.raft;

import java.util.List;

/**
 * How many ticks ago an entry was synced, or -1 where it hasn't been.
 *
 * @param follower the one that synced it first, or 0
 */
public record Syncs(int ticksHere, long follower, int ticksAtFollower) {
  static Syncs of(long index, long durableIndex, IndexHistory own, List<Progress> followers) {
    long first = 0;
    int ticks = -1;
    for (Progress follower : followers) {
      if (follower.match >= index && follower.matches.ticksSince(index) > ticks) {
        first = follower.node;
        ticks = follower.matches.ticksSince(index);
      }
    }
    return new Syncs(durableIndex >= index ? own.ticksSince(index) : -1, first, ticks);
  }
}
