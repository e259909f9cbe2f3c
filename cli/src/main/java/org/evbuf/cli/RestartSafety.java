package org.evbuf.cli;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.evbuf.client.Admin;
import org.evbuf.client.ClusterStatus;
import org.evbuf.monitor.Unreadable;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.NodeReport;

/**
 * Judges, poll after poll, whether every group could do without any one node. It asks the nodes
 * themselves, since nothing tells how long a report was on its way to the controller.
 */
final class RestartSafety {
  /** Nodes report once a second. */
  private static final long FRESH_MS = 2_500;

  private record Copy(int group, long node) {}

  /** By group, how long its longest log was when first seen. Under load none ever matches it. */
  private final Map<Integer, Long> indexesToReach = new HashMap<>();

  private final Admin admin;

  RestartSafety(Admin admin) {
    this.admin = admin;
  }

  /** What stands in the way, if anything. */
  Optional<String> obstacle(ClusterStatus status) {
    ClusterMap map = status.map();
    if (status.controller() == 0) {
      return Optional.of("the controller has no majority");
    }
    Map<Copy, NodeReport.Replica> copies = new HashMap<>();
    Map<Integer, NodeReport.Replica> owners = new HashMap<>();
    Map<Long, String> zones = new HashMap<>();
    List<NodeReport> fresh = askNodes(status);
    for (NodeReport report : fresh) {
      zones.put(report.id(), report.zone());
      for (NodeReport.Replica replica : report.replicas()) {
        copies.put(new Copy(replica.group(), report.id()), replica);
        if (replica.owner()) {
          owners.merge(replica.group(), replica, (a, b) -> a.term() > b.term() ? a : b);
        }
      }
    }
    owners.values().forEach(owner -> noteLogs(owner, copies));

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
      long index = indexesToReach.getOrDefault(group.id(), 0L);
      // What none can read is lacking everywhere. The owner's count of copies allows for that.
      boolean mayLack = !owner.unreadable().isEmpty();
      for (long voter : owner.members().voters()) {
        String name = nameOf(map, voter);
        NodeReport.Replica copy = copies.get(new Copy(group.id(), voter));
        if (copy == null) {
          return Optional.of(name + " has not reported its copy of group " + group.id());
        } else if (!(copy.whole() || mayLack)
            || copy.trust() != NodeReport.Trust.FULL
            || copy.lastIndex() < index) {
          return Optional.of(name + " has not caught up with group " + group.id());
        } else if (copy.completeThrough() < index) {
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
    // Groups work round a cut link, but only while the member between its ends is up.
    for (NodeReport report : fresh) {
      for (long other : report.gauges().unreached()) {
        if (owners.values().stream()
            .anyMatch(owner -> owner.members().voters().containsAll(List.of(report.id(), other)))) {
          return Optional.of(report.address() + " can't reach " + nameOf(map, other));
        }
      }
    }
    // It would have to take over some of the next node's groups.
    return Formation.warming(fresh.stream());
  }

  private static String nameOf(ClusterMap map, long node) {
    return map.node(node).map(ClusterMap.Node::address).orElse(Values.id(node));
  }

  /** New reports from those nodes that the controller hears, and that answer. */
  private List<NodeReport> askNodes(ClusterStatus status) {
    List<CompletableFuture<Optional<NodeReport>>> answers =
        status.nodes().stream()
            .filter(heard -> heard.ageMs() < FRESH_MS)
            .map(heard -> admin.describe(heard.report().address()))
            .map(
                answer -> answer.thenApply(Optional::of).exceptionally(silence -> Optional.empty()))
            .toList();
    return answers.stream().flatMap(answer -> answer.join().stream()).toList();
  }

  /**
   * All that was saved is in the longest of the voters' logs, whichever of them takes itself for
   * the owner. That log may get shorter, as a deposed owner's last entries are dropped.
   */
  private void noteLogs(NodeReport.Replica owner, Map<Copy, NodeReport.Replica> copies) {
    List<Copy> voters =
        owner.members().voters().stream().map(voter -> new Copy(owner.group(), voter)).toList();
    if (copies.keySet().containsAll(voters)) {
      voters.stream()
          .map(copies::get)
          .mapToLong(NodeReport.Replica::lastIndex)
          .max()
          .ifPresent(longest -> indexesToReach.merge(owner.group(), longest, Math::min));
    }
  }

  /** A restart keeps a damaged copy, but a node that is drained is about to go for good. */
  private static boolean holdsADrainUp(ClusterMap map, Unreadable group) {
    return map.nodes().stream()
        .anyMatch(node -> node.draining() && group.keptOn().contains(node.address()));
  }
}
