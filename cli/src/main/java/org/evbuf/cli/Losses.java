package org.evbuf.cli;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.GroupLogs;
import org.evbuf.protocol.GroupLogs.Log;
import org.evbuf.protocol.NodeReport;

/** Finds the groups that have lost their majority, and the best node to carry each one on. */
final class Losses {
  /**
   * The newest log loses least: a replica can fetch payloads from other survivors, but not entries.
   */
  private static final Comparator<Log> LOSES_LEAST =
      GroupLogs.BY_END.thenComparingLong(log -> -log.replica().lackingBytes());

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
   * @param heir the address of the node that would become the whole group
   * @param survives whether the heir has a replica; if not, the group starts empty
   * @param events how many that replica holds
   * @param lackingBytes the payload of those that it doesn't have, and would give up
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

  private boolean owned(int group) {
    return logs.of(group).stream().anyMatch(log -> log.replica().owner());
  }

  private Loss lossOf(ClusterMap.Group group) {
    List<String> silent =
        logs.members(group).voters().stream()
            .filter(id -> answers.stream().noneMatch(node -> node.id() == id))
            .map(id -> map.node(id).map(ClusterMap.Node::address).orElse(Values.id(id)))
            .toList();
    Optional<Log> best = heirOf(logs.of(group.id()));
    NodeReport heir = best.map(Log::node).orElseGet(() -> emptyHeir(group));
    long events = best.map(log -> log.replica().heldEvents()).orElse(0L);
    long lackingBytes = best.map(log -> log.replica().lackingBytes()).orElse(0L);
    return new Loss(group.id(), silent, heir.address(), best.isPresent(), events, lackingBytes);
  }

  private static Optional<Log> heirOf(List<Log> survivors) {
    return survivors.stream()
        .filter(log -> survivors.stream().noneMatch(other -> outweighs(other, log)))
        .max(LOSES_LEAST);
  }

  /**
   * A learner gets the log at once, and the payloads only as its room allows. So a voter that saw
   * it join can have more of them than the learner's later entries are worth. That is at most all
   * that the learner has, and nothing if it is full, since its group then takes no new events.
   */
  private static boolean outweighs(Log voter, Log learner) {
    NodeReport.Replica older = voter.replica();
    NodeReport.Replica newer = learner.replica();
    long laterBytes = learner.node().gauges().refusing() ? 0 : newer.storedBytes();
    return newer.members().learners().contains(learner.node().id())
        && newer.members().voters().contains(voter.node().id())
        && older.lastIndex() >= newer.members().index()
        && older.storedBytes() > newer.storedBytes()
        && newer.lackingBytes() - older.lackingBytes() > laterBytes;
  }

  /** The controller goes where the map is newest, and empty groups are spread out. */
  private NodeReport emptyHeir(ClusterMap.Group group) {
    return group.id() == ClusterMap.CONTROLLER
        ? answers.stream().max(Comparator.comparingLong(NodeReport::mapVersion)).orElseThrow()
        : answers.get(group.id() % answers.size());
  }
}
