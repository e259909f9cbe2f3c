package org.evbuf.server.controller;

import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.ClusterMap.Group;
import org.evbuf.protocol.ClusterMap.Node;
import org.evbuf.protocol.GroupLogs;
import org.evbuf.protocol.MapEdit;
import org.evbuf.protocol.Membership;
import org.evbuf.protocol.NodeReport;
import org.evbuf.protocol.RunRecord;
import org.evbuf.protocol.wire.Codec;
import org.evbuf.protocol.wire.Release;
import org.evbuf.server.raft.Generation;

/**
 * The controller's own work: brings the map in line with the nodes' reports, then plans repair and
 * balance.
 */
public final class Planner {
  /** Of one kind. What is left over is reported or told again. */
  static final int MAX_RECORDS_PER_EDIT = 256;

  /** An edit must fit a log entry, and a run's record can be large. */
  public static final int MAX_RUN_BYTES_PER_EDIT = 16 << 10;

  private static final Codec<RunRecord> RECORD = Codec.of(RunRecord.class);

  private Planner() {}

  /** The map of a cluster that has just been founded on one node. */
  public static ClusterMap found(long clusterId, ClusterMap.Shape shape, Node founder) {
    List<Long> members = List.of(founder.id());
    Group controller =
        new Group(
            ClusterMap.CONTROLLER,
            members,
            new Membership(Generation.start(0).index(), members, List.of()),
            List.of());
    return new ClusterMap(
            clusterId, 1, shape, List.of(founder), List.of(controller), List.of(), List.of())
        .raisedTo(Release.OWN.lowestLevel(), Release.OWN.highestLevel());
  }

  /** Whether a report may call for an edit, so that the next plan shouldn't wait. */
  public static boolean isNews(ClusterMap map, NodeReport report) {
    return report.replicas().isEmpty()
        || report.replicas().stream()
            .anyMatch(
                replica ->
                    !replica.closedRuns().isEmpty()
                        || (replica.owner()
                            && replica.group() < map.groups().size()
                            && replica.members().index()
                                > map.groups().get(replica.group()).members().index()));
  }

  /** The next edit, which may be empty. */
  public static MapEdit plan(ClusterMap map, NodeLiveness liveness) {
    MapEdit edit = MapEdit.of(map);
    List<NodeReport> reports = liveness.freshReports();
    edit.nodes().addAll(NodeOrders.followOutages(map, liveness));
    recordNodes(edit.applyTo(map), liveness, edit);
    recordMembers(map, reports, edit);
    liveness.salvageNews.moveTo(edit, edit.applyTo(map));
    new ForgottenRuns(map, reports).restore(edit);
    recordClosedRuns(map, reports, edit);
    // The placer's groups come last, so they replace those above, whose members they include.
    ClusterMap reported = edit.applyTo(map);
    edit.groups().addAll(new Placer(reported, liveness).plan());
    if (edit.isEmpty()) {
      forgetDropped(map, reports, edit);
      retireNodes(map, liveness, edit);
    }
    new Finalization(reported, liveness).next().ifPresent(edit.raises()::add);
    return edit;
  }

  private static void recordNodes(ClusterMap map, NodeLiveness liveness, MapEdit edit) {
    Map<Long, Node> known = map.nodes().stream().collect(Collectors.toMap(Node::id, node -> node));
    for (NodeReport report : liveness.freshReports()) {
      Node old = known.get(report.id());
      Node node =
          old == null
              ? new Node(report.id(), report.address(), report.zone(), inheritsDrain(map, report))
              : old.heardAt(report.address(), report.zone());
      if (!node.equals(old) && edit.nodes().size() < MAX_RECORDS_PER_EDIT) {
        edit.nodes().add(node);
        if (old == null) {
          edit.nodes().addAll(shutOutDisksReplacedBy(node, map));
        }
      }
    }
  }

  /** The status is to warn of those no more, whatever becomes of the new node. */
  private static List<Node> shutOutDisksReplacedBy(Node successor, ClusterMap map) {
    return map.nodes().stream()
        .filter(node -> node.missedSalvage() && node.address().equals(successor.address()))
        .map(Node::declaredLost)
        .toList();
  }

  /** A node that gives up an untrusted disk takes a new identity with no operator's word. */
  private static boolean inheritsDrain(ClusterMap map, NodeReport report) {
    return report.kin().erased().stream()
        .flatMap(id -> map.node(id).stream())
        .findFirst()
        .filter(old -> old.draining() && !old.lost())
        .isPresent();
  }

  private static void recordMembers(ClusterMap map, List<NodeReport> reports, MapEdit edit) {
    Map<Integer, Group> newer = new TreeMap<>();
    for (NodeReport report : reports) {
      for (NodeReport.Replica replica : report.replicas()) {
        if (replica.owner() && replica.group() < map.groups().size()) {
          Group group = newer.getOrDefault(replica.group(), map.groups().get(replica.group()));
          if (replica.members().index() > group.members().index()) {
            newer.put(group.id(), group.withMembers(replica.members()));
          }
        }
      }
    }
    newer.values().stream().limit(MAX_RECORDS_PER_EDIT).forEach(edit.groups()::add);
  }

  /**
   * An owner that has this map, and no other members than it, promotes no node that was dropped.
   * Nor does a later one: it needs a voter that has this map, and then changes no members until it
   * has the map too.
   */
  private static void forgetDropped(ClusterMap map, List<NodeReport> reports, MapEdit edit) {
    List<NodeReport> current =
        reports.stream().filter(report -> report.mapVersion() >= map.version()).toList();
    Set<Long> informed = current.stream().map(NodeReport::id).collect(Collectors.toSet());
    GroupLogs logs = new GroupLogs(current);
    for (NodeReport report : current) {
      for (NodeReport.Replica replica : report.replicas()) {
        if (replica.owner() && replica.group() < map.groups().size()) {
          Group group = map.groups().get(replica.group());
          if (!group.dropped().isEmpty()
              && replica.members().index() == group.members().index()
              && logs.members(group).index() == group.members().index()
              && group.members().isQuorum(informed::contains)
              && !ForgottenRuns.lacksRunOf(group.id(), map, report)
              && edit.groups().size() < MAX_RECORDS_PER_EDIT) {
            edit.groups().add(group.withDropped(List.of()));
          }
        }
      }
    }
  }

  private static void recordClosedRuns(ClusterMap map, List<NodeReport> reports, MapEdit edit) {
    Map<Long, BitSet> closedBy = new HashMap<>();
    for (NodeReport report : reports) {
      for (NodeReport.Replica replica : report.replicas()) {
        for (long run : replica.closedRuns()) {
          closedBy.computeIfAbsent(run, any -> new BitSet()).set(replica.group());
        }
      }
    }
    long bytes = 0;
    for (RunRecord run : map.runTable().unclosed()) {
      BitSet closed = closedBy.get(run.run());
      if (run.state() == RunRecord.State.CLOSING && closed != null) {
        if (Arrays.stream(map.groupListOf(run)).allMatch(closed::get)
            && bytes < MAX_RUN_BYTES_PER_EDIT) {
          bytes += RECORD.size(run);
          edit.runs().add(LastEvents.closedRun(map, run));
        }
      }
    }
  }

  /**
   * A dead node stays in the map, for the operator to see, until it is replaced or drained. Of a
   * drained one the order stays, since it may return.
   */
  private static void retireNodes(ClusterMap map, NodeLiveness liveness, MapEdit edit) {
    for (Node node : map.nodes()) {
      if ((liveness.hasSuccessor(node) || (node.draining() && liveness.dead(node)))
          && !node.retired()
          && liveness.fresh(node.id()) == null
          && map.groups().stream().noneMatch(group -> group.mayInclude(node.id()))) {
        if (node.draining()) {
          edit.nodes().add(node.goneAway());
        } else {
          edit.removedNodes().add(node.id());
        }
        liveness.forget(node.id());
      }
    }
  }
}
