package org.evbuf.cli;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.NodeReport;

/** Finds the groups that have lost their majority, and the best node to carry each one on. */
final class Losses {
  /**
   * The newest log loses least: a replica can fetch payloads from other survivors, but not entries.
   */
  private static final Comparator<Held> LOSES_LEAST =
      Comparator.<Held>comparingLong(held -> held.replica.term())
          .thenComparingLong(held -> held.replica.lastIndex())
          .thenComparingLong(held -> -held.replica.lackingBytes());

  private Losses() {}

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

  private record Held(NodeReport node, NodeReport.Replica replica) {}

  /**
   * In the order of their numbers, so the controller's comes first.
   *
   * @param answers the report of every node that answers; not empty
   */
  static List<Loss> find(ClusterMap map, List<NodeReport> answers) {
    return map.groups().stream().flatMap(group -> lossOf(map, group, answers).stream()).toList();
  }

  private static Optional<Loss> lossOf(
      ClusterMap map, ClusterMap.Group group, List<NodeReport> answers) {
    List<Held> held = answers.stream().flatMap(node -> replicaOf(group, node)).toList();
    List<Long> voters = group.members().voters();
    long voting =
        held.stream()
            .filter(one -> one.replica.lastIndex() > 0 && voters.contains(one.node.id()))
            .filter(one -> one.replica.trust() != NodeReport.Trust.DIVERGED)
            .count();
    if (voting >= group.members().majority()
        || held.stream().anyMatch(one -> one.replica.owner())) {
      return Optional.empty();
    }
    List<String> silent =
        voters.stream()
            .filter(id -> answers.stream().noneMatch(node -> node.id() == id))
            .map(id -> map.node(id).map(ClusterMap.Node::address).orElse(Values.id(id)))
            .toList();
    // A replica that was never sent any state has nothing to save.
    Optional<Held> best = held.stream().filter(one -> one.replica.lastIndex() > 0).max(LOSES_LEAST);
    NodeReport heir = best.map(Held::node).orElseGet(() -> emptyHeir(group, answers));
    long events = best.map(one -> one.replica.heldEvents()).orElse(0L);
    long lackingBytes = best.map(one -> one.replica.lackingBytes()).orElse(0L);
    return Optional.of(
        new Loss(group.id(), silent, heir.address(), best.isPresent(), events, lackingBytes));
  }

  private static Stream<Held> replicaOf(ClusterMap.Group group, NodeReport node) {
    return node.replicas().stream()
        .filter(replica -> replica.group() == group.id())
        .map(replica -> new Held(node, replica));
  }

  /** The controller goes where the map is newest, and empty groups are spread out. */
  private static NodeReport emptyHeir(ClusterMap.Group group, List<NodeReport> answers) {
    return group.id() == ClusterMap.CONTROLLER
        ? answers.stream().max(Comparator.comparingLong(NodeReport::mapVersion)).orElseThrow()
        : answers.get(group.id() % answers.size());
  }
}
