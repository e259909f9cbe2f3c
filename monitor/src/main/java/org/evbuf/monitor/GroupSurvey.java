package org.evbuf.monitor;

import static java.util.stream.Collectors.toCollection;
import static java.util.stream.Collectors.toMap;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.evbuf.protocol.AwaitedNodes;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.GroupLogs;
import org.evbuf.protocol.Membership;
import org.evbuf.protocol.NodeReport;

/** Judges each group by what the nodes that are up say of their replicas. */
final class GroupSurvey {
  private final Map<Integer, NodeReport.Replica> owners = new HashMap<>();
  private final Map<Integer, List<Long>> wholeOn = new HashMap<>();

  /** A replica that lacks payloads is no copy, but counts toward a majority. */
  private final Map<Integer, List<Long>> repairingOn = new HashMap<>();

  private final Set<Integer> waiting = new HashSet<>();

  /** A handover leaves a moment in which no report has an owner, or all its followers. */
  private final Set<Integer> changingOwner = new HashSet<>();

  private final List<Summary.Diverged> diverged = new ArrayList<>();

  private final GroupLogs logs;

  private GroupSurvey(List<NodeReport> up) {
    logs = new GroupLogs(up);
    for (NodeReport report : up) {
      changingOwner.addAll(report.changingOwner());
      for (NodeReport.Replica replica : report.replicas()) {
        if (replica.trust() == NodeReport.Trust.WAITING) {
          waiting.add(replica.group());
        }
        if (replica.trust() == NodeReport.Trust.DIVERGED) {
          diverged.add(new Summary.Diverged(replica.group(), report.address()));
        } else {
          (replica.whole() ? wholeOn : repairingOn)
              .computeIfAbsent(replica.group(), group -> new ArrayList<>())
              .add(report.id());
        }
        if (replica.owner()) {
          // Just after a handover, the old owner's last report still claims the group.
          owners.merge(replica.group(), replica, (a, b) -> a.term() > b.term() ? a : b);
        }
      }
    }
  }

  /** {@code heardAt} tells whether any node reports from an address, even one outside the map. */
  static Summary.Groups of(ClusterMap map, List<NodeReport> up, Predicate<String> heardAt) {
    GroupSurvey survey = new GroupSurvey(up);
    List<ClusterMap.Group> groups =
        map.groups().stream().filter(group -> group.id() != ClusterMap.CONTROLLER).toList();
    List<Integer> withoutMajority = new ArrayList<>();
    List<Integer> withoutOwner = new ArrayList<>();
    List<Integer> waiting = new ArrayList<>();
    int shortOfCopies = 0;
    int moving = 0;
    for (ClusterMap.Group group : groups) {
      Membership members = survey.membersOf(group);
      List<Long> voters = members.voters();
      long copies = survey.copiesOf(group.id(), voters);
      boolean owned = survey.owners.containsKey(group.id());
      boolean hasMajority =
          (owned && !members.swapping())
              ? copies + count(survey.repairingOn, group.id(), voters) >= members.majority()
              : survey.logs.hasMajority(group.id());
      if (!hasMajority) {
        withoutMajority.add(group.id());
      } else if (!owned && survey.waiting.contains(group.id())) {
        waiting.add(group.id());
      } else if (!owned && !survey.changingOwner.contains(group.id())) {
        withoutOwner.add(group.id());
      } else if (copies < map.shape().replicas()) {
        shortOfCopies++;
      }
      if (!group.members().voters().isEmpty() && !group.settled()) {
        moving++;
      }
    }
    long pendingBytes = up.stream().mapToLong(node -> node.gauges().repairPendingBytes()).sum();
    return new Summary.Groups(
        groups.size(),
        withoutMajority,
        survey.withoutDisks(map, up, heardAt),
        withoutOwner,
        waiting,
        awaited(map, up, heardAt),
        survey.diverged,
        Unreadable.in(up),
        shortOfCopies,
        survey.sharingZones(map),
        moving,
        pendingBytes);
  }

  /** By address, but by id if another node has or had the address. */
  private static List<String> awaited(
      ClusterMap map, List<NodeReport> up, Predicate<String> heardAt) {
    return AwaitedNodes.of(map, up).stream()
        .map(
            node ->
                (heardAt.test(node.address())
                            && up.stream().noneMatch(one -> one.id() == node.id()))
                        || map.nodes().stream()
                                .filter(
                                    one -> one.address().equals(node.address()) && !one.retired())
                                .count()
                            > 1
                    ? Words.id(node.id())
                    : node.address())
        .toList();
  }

  private List<Integer> withoutDisks(
      ClusterMap map, List<NodeReport> up, Predicate<String> heardAt) {
    Set<Long> mayReturn = up.stream().map(NodeReport::id).collect(toCollection(HashSet::new));
    map.nodes().stream()
        .filter(
            node -> !mayReturn.contains(node.id()) && !node.lost() && !heardAt.test(node.address()))
        .forEach(node -> mayReturn.add(node.id()));
    return groupsWhose(map, members -> !members.isQuorum(mayReturn::contains)).stream()
        .filter(group -> !logs.hasMajority(group))
        .toList();
  }

  private List<Integer> sharingZones(ClusterMap map) {
    Map<Long, String> zones =
        map.nodes().stream()
            .filter(node -> !node.zone().isEmpty())
            .collect(toMap(ClusterMap.Node::id, ClusterMap.Node::zone));
    return groupsWhose(
        map, members -> members.sharedZone(id -> Optional.ofNullable(zones.get(id))).isPresent());
  }

  private List<Integer> groupsWhose(ClusterMap map, Predicate<Membership> test) {
    return map.groups().stream()
        .filter(group -> test.test(membersOf(group)))
        .map(ClusterMap.Group::id)
        .toList();
  }

  private Membership membersOf(ClusterMap.Group group) {
    NodeReport.Replica owner = owners.get(group.id());
    return owner == null ? logs.members(group) : owner.members();
  }

  /** The owner's own count is the better one: it knows who answers, not just who is alive. */
  private long copiesOf(int group, List<Long> voters) {
    NodeReport.Replica owner = owners.get(group);
    return owner != null && !changingOwner.contains(group)
        ? owner.copies()
        : count(wholeOn, group, voters);
  }

  private static long count(Map<Integer, List<Long>> nodesByGroup, int group, List<Long> voters) {
    return nodesByGroup.getOrDefault(group, List.of()).stream().filter(voters::contains).count();
  }
}
