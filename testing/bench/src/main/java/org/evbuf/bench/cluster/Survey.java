package org.evbuf.bench.cluster;

import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.NodeReport;
import org.jspecify.annotations.Nullable;

/**
 * What the nodes said of themselves when all were asked at once.
 *
 * @param nanos when they were asked
 * @param reports by address, of those that answered
 */
record Survey(long nanos, ClusterMap map, Map<String, NodeReport> reports) {

  boolean lacksCopies() {
    return !groupsLackingCopies().isEmpty();
  }

  /** Those that have an owner and too few copies, or no owner while a node is silent. */
  Set<Integer> groupsLackingCopies() {
    Set<Integer> lacking = new HashSet<>();
    Map<Integer, NodeReport.Replica> owners = owners();
    boolean nodeSilent =
        map.nodes().stream().anyMatch(node -> !reports.containsKey(node.address()));
    Map<Integer, Set<Long>> holders = new HashMap<>();
    reports
        .values()
        .forEach(
            report ->
                report.replicas().stream()
                    .filter(NodeReport.Replica::whole)
                    .forEach(
                        replica ->
                            holders
                                .computeIfAbsent(replica.group(), unused -> new HashSet<>())
                                .add(report.id())));
    for (ClusterMap.Group group : map.groups()) {
      NodeReport.Replica owner = owners.get(group.id());
      Set<Long> whole = holders.getOrDefault(group.id(), Set.of());
      int wanted = Math.min(map.shape().replicas(), group.target().size());
      // An owner goes on counting a dead follower for a while, so the followers must answer too.
      if (owner == null
          ? nodeSilent || whole.size() < wanted
          : Math.min(
                  owner.copies(), owner.members().voters().stream().filter(whole::contains).count())
              < wanted) {
        lacking.add(group.id());
      }
    }
    return lacking;
  }

  /** The addresses of the voters of each group that has an owner. */
  Map<Integer, List<String>> voters() {
    Map<Long, String> addresses = new HashMap<>();
    map.nodes().forEach(node -> addresses.put(node.id(), node.address()));
    return owners().values().stream()
        .collect(
            Collectors.toMap(
                NodeReport.Replica::group,
                owner ->
                    owner.members().voters().stream()
                        .map(id -> addresses.getOrDefault(id, ""))
                        .toList()));
  }

  /** Whether the groups have been laid out, and each has an owner and all its copies. */
  boolean whole() {
    return map.groups().size() > 1 && owners().size() >= map.groups().size() && !lacksCopies();
  }

  /** Of two nodes that both think they own a group, the one with the later term does. */
  Map<Integer, NodeReport.Replica> owners() {
    return reports.values().stream()
        .flatMap(report -> report.replicas().stream())
        .filter(NodeReport.Replica::owner)
        .collect(
            Collectors.toMap(
                NodeReport.Replica::group,
                replica -> replica,
                BinaryOperator.maxBy(Comparator.comparingLong(NodeReport.Replica::term))));
  }

  /** Its address, or empty if there is none. */
  String controllerLeader() {
    NodeReport.Replica leader = owners().get(ClusterMap.CONTROLLER);
    return reports.entrySet().stream()
        .filter(node -> leader != null && node.getValue().replicas().contains(leader))
        .map(Map.Entry::getKey)
        .findFirst()
        .orElse("");
  }

  /**
   * The groups that these nodes own, or that lose their majority with them and those lost before.
   */
  List<Integer> groupsStoppedBy(Set<String> lost, Set<String> lostBefore) {
    Map<Integer, List<String>> allVoters = voters();
    Set<NodeReport.Replica> owned = Collections.newSetFromMap(new IdentityHashMap<>());
    lost.stream()
        .filter(reports::containsKey)
        .forEach(address -> owned.addAll(Objects.requireNonNull(reports.get(address)).replicas()));
    return owners().values().stream()
        .filter(
            owner -> {
              List<String> voters = Objects.requireNonNull(allVoters.get(owner.group()));
              long left =
                  voters.stream()
                      .filter(voter -> !lost.contains(voter) && !lostBefore.contains(voter))
                      .count();
              return owned.contains(owner)
                  || (left < owner.members().majority()
                      && voters.stream().anyMatch(lost::contains));
            })
        .map(NodeReport.Replica::group)
        .sorted()
        .toList();
  }

  /** How much a node's counter has grown since an earlier report. A restart sets it back to 0. */
  static long growth(
      @Nullable NodeReport before, NodeReport now, ToLongFunction<NodeReport.Counters> counter) {
    long count = counter.applyAsLong(now.counters());
    if (before == null || now.counters().syncs() < before.counters().syncs()) {
      return count;
    }
    return Math.max(0, count - counter.applyAsLong(before.counters()));
  }

  OptionalInt fullestPermille() {
    return reports.values().stream().mapToInt(report -> report.gauges().fillPermille()).max();
  }

  long[] storedBytes() {
    return reports.values().stream().mapToLong(report -> report.gauges().storedBytes()).toArray();
  }
}
