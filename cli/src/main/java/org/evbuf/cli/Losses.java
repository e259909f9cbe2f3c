package org.evbuf.cli;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.GroupLogs;
import org.evbuf.protocol.GroupLogs.Log;
import org.evbuf.protocol.NodeReport;

/** Finds the groups that have lost their majority, and the best node to carry each one on. */
final class Losses {
  private static final Comparator<Log> LACKS_LEAST =
      Comparator.comparingLong(log -> -log.replica().lackingBytes());

  /**
   * The newest log loses least: a replica can fetch payloads from other survivors, but not entries.
   * One that an earlier salvage has outdated has no log, and goes by its time.
   */
  private static final Comparator<Log> LOSES_LEAST =
      GroupLogs.BY_END
          .thenComparingLong(log -> log.replica().salvage().logTimeMs())
          .thenComparing(LACKS_LEAST);

  private final ClusterMap map;
  private final List<NodeReport> answers;
  private final GroupLogs logs;

  /** {@code answers} has the report of every node that answers, and is not empty. */
  Losses(ClusterMap map, List<NodeReport> answers) {
    this.map = map;
    this.answers = answers;
    logs = new GroupLogs(answers);
  }

  /**
   * A group without a majority.
   *
   * @param silent the addresses of its voters that gave no answer, or came back with another disk
   * @param heir the address of the node that would become the group's only voter
   * @param survives whether the heir has a replica; if not, the group starts empty
   * @param events how many that replica holds
   * @param lackingBytes the payload of those that it doesn't have, and must get from other
   *     survivors
   */
  record Loss(
      int group,
      List<String> silent,
      String heir,
      boolean survives,
      long events,
      long lackingBytes) {

    /** What the group would carry on with. */
    String remains() {
      if (group == ClusterMap.CONTROLLER) {
        return "the records of runs and nodes that it has";
      } else if (!survives) {
        return "NOTHING: no copy is left";
      }
      return Values.count(events, "event")
          + (lackingBytes > 0
              ? ", LACKING " + Values.size(lackingBytes) + " of their payload"
              : "");
    }
  }

  /** In the order of their numbers, so the controller's comes first. */
  List<Loss> all() {
    return map.groups().stream()
        .filter(group -> !owned(group.id()) && !logs.hasMajority(group.id()))
        .map(this::lossOf)
        .toList();
  }

  /**
   * A group that is named is also given up if its majority waits after a restart. Left alone, it
   * would carry on once the absent have returned or are declared lost.
   */
  Optional<Loss> named(int id) {
    List<Long> voteless = voteless(id);
    return map.groups().stream()
        .filter(group -> group.id() == id)
        .filter(group -> !owned(id) && !logs.hasMajority(id, node -> !voteless.contains(node)))
        .map(this::lossOf)
        .findFirst();
  }

  /** The nodes that answer, and can't vote in the group. One with an older map may yet found it. */
  List<Long> voteless(int group) {
    Map<Long, NodeReport.Trust> trusts =
        logs.of(group).stream()
            .collect(Collectors.toMap(log -> log.node().id(), log -> log.replica().trust()));
    return answers.stream()
        .filter(node -> trusts.containsKey(node.id()) || node.mapVersion() >= map.version())
        .map(NodeReport::id)
        .filter(node -> trusts.get(node) != NodeReport.Trust.FULL)
        .toList();
  }

  /** The addresses of the nodes that are shut out if the controller is among the losses. */
  List<String> shutOutBy(List<Loss> losses) {
    if (losses.stream().noneMatch(loss -> loss.group() == ClusterMap.CONTROLLER)) {
      return List.of();
    }
    Set<Long> running = answers.stream().map(NodeReport::id).collect(Collectors.toSet());
    return map.nodes().stream()
        .filter(node -> !node.retired() && !running.contains(node.id()))
        .map(ClusterMap.Node::address)
        .distinct()
        .toList();
  }

  boolean owned(int group) {
    return logs.of(group).stream().anyMatch(log -> log.replica().owner());
  }

  private Loss lossOf(ClusterMap.Group group) {
    List<String> silent =
        logs.members(group).voters().stream()
            .filter(id -> answers.stream().noneMatch(node -> node.id() == id))
            .map(id -> map.node(id).map(ClusterMap.Node::address).orElse(Values.id(id)))
            .toList();
    Log newest = logs.holding(group.id()).stream().max(LOSES_LEAST).orElse(null);
    if (newest == null) {
      return new Loss(group.id(), silent, emptyHeir(group).address(), false, 0, 0);
    }
    NodeReport.Replica replica = newest.replica();
    return new Loss(
        replica.group(),
        silent,
        newest.node().address(),
        true,
        replica.heldEvents(),
        replica.lackingBytes());
  }

  /** The controller goes where the map is newest, and empty groups are spread out. */
  private NodeReport emptyHeir(ClusterMap.Group group) {
    return group.id() == ClusterMap.CONTROLLER
        ? answers.stream().max(Comparator.comparingLong(NodeReport::mapVersion)).orElseThrow()
        : answers.get(group.id() % answers.size());
  }
}
