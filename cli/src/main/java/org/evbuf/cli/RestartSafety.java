package org.evbuf.cli;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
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

  /** A late copy's age comes from its node's clock, which is rounded and may drift. */
  private static final long AGE_ERROR_MS = 1_000;

  private record Copy(int group, long node) {}

  /** By group, how long its owner's log was when first seen. Under load none ever matches it. */
  private final Map<Integer, Long> indexesToReach = new HashMap<>();

  /** When each copy was first seen to have that much of the log. */
  private final Map<Copy, Long> reachedMs = new HashMap<>();

  private final SavedCopies<Copy> saved = new SavedCopies<>();

  private final Admin admin;
  private final long startNs = System.nanoTime();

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
    Map<Long, Long> oldestLateCopyMs = new HashMap<>();
    // Each report was made between these two times. Every use takes the one that is less hopeful.
    long askedMs = elapsedMs();
    List<NodeReport> fresh = askNodes(status);
    long answeredMs = elapsedMs();
    for (NodeReport report : fresh) {
      zones.put(report.id(), report.zone());
      if (report.gauges().lateCopyBytes() > 0) {
        oldestLateCopyMs.put(report.id(), askedMs - report.gauges().lateCopyAgeMs());
      }
      for (NodeReport.Replica replica : report.replicas()) {
        copies.put(new Copy(replica.group(), report.id()), replica);
        if (replica.owner()) {
          owners.merge(replica.group(), replica, (a, b) -> a.term() > b.term() ? a : b);
        }
      }
    }
    owners.forEach((group, owner) -> indexesToReach.putIfAbsent(group, owner.lastIndex()));
    copies.forEach(
        (copy, replica) -> {
          if (replica.lastIndex() >= indexesToReach.getOrDefault(copy.group, Long.MAX_VALUE)) {
            reachedMs.putIfAbsent(copy, answeredMs);
          }
          // Under load some copies are always late. Those of the entries up to then must be made.
          Long lateSinceMs = oldestLateCopyMs.get(copy.node);
          if (replica.lackingBytes() > 0
              && lateSinceMs != null
              && lateSinceMs <= reachedMs.getOrDefault(copy, answeredMs) + AGE_ERROR_MS) {
            saved.onBehind(copy);
          } else if (replica.complete() || replica.lackingBytes() > 0) {
            saved.onSaved(copy);
          } else {
            saved.onFetched(copy, answeredMs);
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
        } else if (!saved.has(new Copy(group.id(), voter), askedMs)) {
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
    return Formation.warming(fresh.stream());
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

  private long elapsedMs() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNs);
  }

  /** A restart keeps a damaged copy, but a node that is drained is about to go for good. */
  private static boolean holdsADrainUp(ClusterMap map, Unreadable group) {
    return map.nodes().stream()
        .anyMatch(node -> node.draining() && group.keptOn().contains(node.address()));
  }
}
