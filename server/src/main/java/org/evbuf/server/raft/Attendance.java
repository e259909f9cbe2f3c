package org.evbuf.server.raft;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.evbuf.server.support.ByteLimits;

/** Decides when a leader writes a {@link RollCall}, what it says, and so whose word counts. */
final class Attendance {
  private record Written(long index, RollCall call) {}

  private final long self;
  private final RaftLog<?> log;
  private final Followers followers;
  private final int trailEntries;

  /** The log's uncommitted roll calls. */
  private final Deque<Written> pending = new ArrayDeque<>();

  private long checkedIndex;

  Attendance(long self, RaftLog<?> log, Followers followers, ByteLimits limits) {
    this.self = self;
    this.log = log;
    this.followers = followers;
    trailEntries = limits.trailEntries();
    for (long index = log.commit() + 1; index <= log.lastIndex(); index++) {
      RollCall call = log.get(index).rollCall();
      if (call != null) {
        onWritten(index, call);
      }
    }
  }

  void onWritten(long index, RollCall call) {
    pending.add(new Written(index, call));
  }

  private Deque<Written> pending() {
    while (!pending.isEmpty() && pending.element().index <= log.commit()) {
      pending.remove();
    }
    return pending;
  }

  /**
   * How far the follower helps to commit: not between a call that finds it absent and the next. If
   * it saved a put while absent, and this leader forgot that, no roll call would show it.
   */
  long counted(Progress follower) {
    long held = follower.counted();
    long counted = log.history().says(follower.node, false) ? 0 : held;
    for (Written each : pending()) {
      if (each.index <= held && each.call.present().contains(follower.node)) {
        counted = held;
      } else if (each.call.absent().contains(follower.node)) {
        counted = Math.min(counted, each.index);
      }
    }
    return counted;
  }

  /** Whether the last roll call that names the node says so, committed or not. */
  boolean says(long node, boolean present) {
    boolean says = log.history().says(node, present);
    for (Written each : pending()) {
      if (each.call.present().contains(node) || each.call.absent().contains(node)) {
        says = each.call.present().contains(node) == present;
      }
    }
    return says;
  }

  /** Whether a former member's absence has yet to commit. */
  boolean owesLeaver() {
    for (History.Presence presence : log.history().presences()) {
      if (presence.present() && !log.members().includes(presence.node())) {
        return true;
      }
    }
    return false;
  }

  /** Whether entries come so fast that a trail might no longer reach back by the next tick. */
  boolean pressing() {
    return log.lastIndex() - checkedIndex > trailEntries / 4;
  }

  /** A term begins with one, since a node that didn't vote may have used the same term. */
  RollCall first(Set<Long> voted) {
    return call(List.of(self), others().stream().filter(node -> !voted.contains(node)).toList());
  }

  Optional<RollCall> due() {
    checkedIndex = log.lastIndex();
    if (allAreKnownPresent()) {
      return Optional.empty();
    }
    List<Long> present = new ArrayList<>();
    List<Long> absent = new ArrayList<>();
    for (long node : others()) {
      Progress follower = followers.get(node);
      if (follower == null) {
        absent.add(node);
      } else if (isAway(follower)) {
        follower.agreed = false;
        absent.add(node);
      } else if (follower.agreed) {
        present.add(node);
      }
    }
    present.removeIf(node -> says(node, true));
    absent.removeIf(node -> says(node, false));
    return present.isEmpty() && absent.isEmpty()
        ? Optional.empty()
        : Optional.of(call(present, absent));
  }

  /** The usual case, which each group meets at every tick. */
  private boolean allAreKnownPresent() {
    for (Progress follower : followers.all) {
      if (isAway(follower) || !log.history().says(follower.node, true)) {
        return false;
      }
    }
    return pending().isEmpty() && !owesLeaver();
  }

  /** The trail must still reach back to its last word. */
  private boolean isAway(Progress follower) {
    return !follower.live() || log.lastIndex() - follower.agreedAt > trailEntries / 2;
  }

  /** The other members, and the former ones that still count as present. */
  private Set<Long> others() {
    Set<Long> nodes = new TreeSet<>(log.members().all());
    for (History.Presence presence : log.history().presences()) {
      if (presence.present()) {
        nodes.add(presence.node());
      }
    }
    pending().forEach(each -> nodes.addAll(each.call.present()));
    nodes.remove(self);
    return nodes;
  }

  private RollCall call(List<Long> present, List<Long> absent) {
    return new RollCall(
        present, absent, absent.isEmpty() ? List.of() : log.trail(log.lastIndex(), trailEntries));
  }
}
