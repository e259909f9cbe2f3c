package org.evbuf.server.raft;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.evbuf.server.support.ByteLimits;

/** Decides when a leader writes a {@link RollCall}, and what it says. */
final class Attendance {
  private final long self;
  private final RaftLog<?> log;
  private final Followers followers;
  private final int trailEntries;

  Attendance(long self, RaftLog<?> log, Followers followers, ByteLimits limits) {
    this.self = self;
    this.log = log;
    this.followers = followers;
    trailEntries = limits.trailEntries();
  }

  /** A term begins with one, since a node that didn't vote may have used the same term. */
  RollCall first(Set<Long> voted) {
    return call(List.of(self), others().stream().filter(node -> !voted.contains(node)).toList());
  }

  /** Ask only while no roll call is uncommitted. */
  Optional<RollCall> due() {
    List<Long> present = new ArrayList<>();
    List<Long> absent = new ArrayList<>();
    for (long node : others()) {
      Progress follower = followers.get(node);
      if (follower == null) {
        absent.add(node);
      } else if (!follower.live() || log.lastIndex() - follower.agreedAt > trailEntries / 2) {
        // The trail must still reach back to its last word.
        follower.agreed = false;
        absent.add(node);
      } else if (follower.agreed) {
        present.add(node);
      }
    }
    present.removeIf(node -> log.history().says(node, true));
    absent.removeIf(node -> log.history().says(node, false));
    return present.isEmpty() && absent.isEmpty()
        ? Optional.empty()
        : Optional.of(call(present, absent));
  }

  /** The other members, and the former ones that still count as present. */
  private Set<Long> others() {
    Set<Long> nodes = new TreeSet<>(log.members().all());
    for (History.Presence presence : log.history().presences()) {
      if (presence.present()) {
        nodes.add(presence.node());
      }
    }
    nodes.remove(self);
    return nodes;
  }

  private RollCall call(List<Long> present, List<Long> absent) {
    return new RollCall(present, absent, absent.isEmpty() ? List.of() : log.trail(trailEntries));
  }
}
