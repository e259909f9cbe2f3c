package org.evbuf.server.raft;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.evbuf.protocol.Membership;
import org.jspecify.annotations.Nullable;

/** The other members of a leader's group, and what a majority or all of them have reached. */
final class Followers {
  /** {@link FollowerChoice} keeps them sorted, the best first. */
  final List<Progress> all = new ArrayList<>();

  private final long self;
  private final RaftLog<?> log;

  Followers(long self, RaftLog<?> log) {
    this.self = self;
    this.log = log;
    trackMembers();
  }

  /**
   * The highest value that a majority of the voters has reached, where the leader has {@code own}.
   */
  long reachedByMajority(long own, ToLongFunction<Progress> value) {
    Membership members = log.members();
    return members.swapping()
        ? Math.min(
            reachedBy(members.votersWithout(members.joining()), own, value),
            reachedBy(members.votersAfterSwap(), own, value))
        : reachedBy(members.voters(), own, value);
  }

  private long reachedBy(List<Long> voters, long own, ToLongFunction<Progress> value) {
    long[] values = new long[voters.size()];
    for (int i = 0; i < values.length; i++) {
      Progress follower = get(voters.get(i));
      values[i] = follower == null ? own : value.applyAsLong(follower);
    }
    Arrays.sort(values);
    return values[(values.length - 1) / 2];
  }

  int countVoters(Predicate<Progress> test) {
    int count = 0;
    for (Progress follower : all) {
      count += test.test(follower) && log.members().voters().contains(follower.node) ? 1 : 0;
    }
    return count;
  }

  /** The one of these followers that has the most entries. */
  long furthestOf(List<Long> nodes) {
    return all.stream()
        .filter(follower -> nodes.contains(follower.node))
        .max(Comparator.comparingLong(follower -> follower.match))
        .orElseThrow()
        .node;
  }

  /** Call after each change of the members. */
  void trackMembers() {
    all.removeIf(follower -> !log.members().includes(follower.node));
    for (long node : log.members().all()) {
      if (node != self && get(node) == null) {
        all.add(new Progress(node, log.lastIndex()));
      }
    }
  }

  @Nullable Progress get(long node) {
    for (Progress follower : all) {
      if (follower.node == node) {
        return follower;
      }
    }
    return null;
  }

  /** The last committed entry that every member has durably. */
  long heldByAll() {
    long index = log.commit();
    for (Progress follower : all) {
      index = Math.min(index, follower.match);
    }
    return index;
  }
}
