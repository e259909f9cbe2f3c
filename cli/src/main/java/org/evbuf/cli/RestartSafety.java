package org.evbuf.cli;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.evbuf.client.ClusterStatus;
import org.evbuf.monitor.Unreadable;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.NodeReport;
import org.evbuf.protocol.Reply;

/** Judges, from one status after another, whether every group could do without any one node. */
final class RestartSafety {
  /** Nodes report once a second. */
  private static final long FRESH_MS = 2_500;

  /** A report may have been made this long before it arrived. */
  private static final long TRANSIT_MS = 1_000;

  private record Copy(int group, long node) {}

  /** By group, how long its owner's log was when first seen. Under load none ever matches it. */
  private final Map<Integer, Long> indexesToReach = new HashMap<>();

  /** When each copy was first seen to have that much of the log. */
  private final Map<Copy, Long> reachedMs = new HashMap<>();

  private final SavedCopies<Copy> saved = new SavedCopies<>();

  /**
   * What stands in the way, if anything.
   *
   * @param waitedMs reports older than this may be from before the last restart, and don't count
   */
  Optional<String> obstacle(ClusterStatus status, long waitedMs) {
    ClusterMap map = status.map();
    if (status.controller() == 0) {
      return Optional.of("the controller has no majority");
    }
    Map<Copy, NodeReport.Replica> copies = new HashMap<>();
    Map<Integer, NodeReport.Replica> owners = new HashMap<>();
    Map<Long, String> zones = new HashMap<>();
    Map<Long, Long> oldestLateCopyMs = new HashMap<>();
    List<NodeReport> fresh = new ArrayList<>();
    for (Reply.Heard heard : status.nodes()) {
      if (heard.ageMs() < Math.min(FRESH_MS, waitedMs - TRANSIT_MS)) {
        fresh.add(heard.report());
        zones.put(heard.report().id(), heard.report().zone());
        NodeReport.Gauges gauges = heard.report().gauges();
        if (gauges.lateCopyBytes() > 0) {
          oldestLateCopyMs.put(
              heard.report().id(), waitedMs - heard.ageMs() - gauges.lateCopyAgeMs());
        }
        for (NodeReport.Replica replica : heard.report().replicas()) {
          copies.put(new Copy(replica.group(), heard.report().id()), replica);
          if (replica.owner()) {
            owners.merge(replica.group(), replica, (a, b) -> a.term() > b.term() ? a : b);
          }
        }
      }
    }
    owners.forEach((group, owner) -> indexesToReach.putIfAbsent(group, owner.lastIndex()));
    copies.forEach(
        (copy, replica) -> {
          if (replica.lastIndex() >= indexesToReach.getOrDefault(copy.group, Long.MAX_VALUE)) {
            reachedMs.putIfAbsent(copy, waitedMs);
          }
          // Under load some copies are always late. Those of the entries up to then must be made.
          Long lateSinceMs = oldestLateCopyMs.get(copy.node);
          if (replica.lackingBytes() > 0
              && lateSinceMs != null
              && lateSinceMs - TRANSIT_MS <= reachedMs.getOrDefault(copy, waitedMs)) {
            saved.onBehind(copy);
          } else if (replica.complete() || replica.lackingBytes() > 0) {
            saved.onSaved(copy);
          } else {
            saved.onFetched(copy, waitedMs);
          }
        });
    List<Unreadable> unreadable =
        Unreadable.in(fresh).stream().filter(group -> holdsADrainUp(map, group)).toList();
    if (!unreadable.isEmpty()) {
      return Optional.of(Unreadable.describe(unreadable) + ". " + Unreadable.ADVICE);
    }
    for (ClusterMap.Group group : map.groups()) {
      NodeReport.Replica owner = owners.get(group.id());
      if (owner == null) {
        return Optional.of("no owner of group " + group.id() + " has reported");
      }
      // A deposed owner's last entries may have been dropped.
      long index = indexesToReach.merge(group.id(), owner.lastIndex(), Math::min);
      // What none can read is lacking everywhere. The owner's count of copies allows for that.
      boolean mayLack = !owner.unreadable().isEmpty();
      for (long voter : owner.members().voters()) {
        String name = map.node(voter).map(ClusterMap.Node::address).orElse(Values.id(voter));
        NodeReport.Replica copy = copies.get(new Copy(group.id(), voter));
        if (copy == null) {
          return Optional.of(name + " has not reported its copy of group " + group.id());
        } else if (!(copy.whole() || mayLack)
            || copy.trust() != NodeReport.Trust.FULL
            || copy.lastIndex() < index) {
          return Optional.of(name + " has not caught up with group " + group.id());
        } else if (!saved.has(new Copy(group.id(), voter), waitedMs)) {
          return Optional.of(name + " is still fetching late copies of group " + group.id());
        }
      }
      Optional<String> shared =
          owner.members().sharedZone(id -> Optional.ofNullable(zones.get(id)));
      if (shared.isPresent()) {
        return Optional.of("group " + group.id() + " has two copies in zone " + shared.get());
      }
      if (owner.copies() < Math.max(map.shape().replicas(), owner.members().voters().size())) {
        return Optional.of("group " + group.id() + " is short of a copy");
      }
    }
    // It would have to take over some of the next node's groups.
    return Formation.warming(
        status.nodes().stream().filter(heard -> heard.ageMs() < FRESH_MS).map(Reply.Heard::report));
  }

  /** A restart keeps a damaged copy, but a node that is drained is about to go for good. */
  private static boolean holdsADrainUp(ClusterMap map, Unreadable group) {
    return map.nodes().stream()
        .anyMatch(node -> node.draining() && group.keptOn().contains(node.address()));
  }
}
