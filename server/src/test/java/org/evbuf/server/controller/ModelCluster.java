package org.evbuf.server.controller;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import org.evbuf.protocol.Boot;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.ClusterMap.Group;
import org.evbuf.protocol.ClusterMap.Node;
import org.evbuf.protocol.DroppedPuts;
import org.evbuf.protocol.Fitness;
import org.evbuf.protocol.MapEdit;
import org.evbuf.protocol.Membership;
import org.evbuf.protocol.NodeRelease;
import org.evbuf.protocol.NodeReport;
import org.evbuf.protocol.RecentCounts;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.evbuf.protocol.RunRecord;
import org.evbuf.protocol.RunRecord.State;
import org.evbuf.protocol.RunSettings;
import org.evbuf.protocol.SalvageState;
import org.evbuf.server.support.RoomForRuns;

/** A controller whose nodes do at once what the map asks. Node n has id n and address "node-n". */
final class ModelCluster {
  static final long IDENTITY_DRAW = 0x5eed_0000_0000_0000L;

  final Set<Long> up = new TreeSet<>();
  final Set<Long> restarted = new HashSet<>();
  final Set<Long> full = new HashSet<>();
  final Map<Long, NodeRelease> releases = new HashMap<>();
  NodeLiveness liveness = new NodeLiveness(() -> this.nowMs, () -> this.nowMs);
  ClusterMap map;
  LongUnaryOperator usableBytes = node -> 1L << 30;
  RoomForRuns roomForRuns = RoomForRuns.ENOUGH;
  private final Map<Long, List<Long>> erased = new HashMap<>();
  private final Map<Long, Node> nodes = new HashMap<>();
  private final int nodesPerZone;
  private long nowMs;

  /** Founded on node 1. The others have yet to start. */
  ModelCluster(int nodeCount, int replicas, int nodesPerZone) {
    this.nodesPerZone = nodesPerZone;
    map = Planner.found(1, new ClusterMap.Shape(nodeCount, replicas, 8), start());
  }

  static ModelCluster formed(int nodeCount) {
    return formed(nodeCount, 3, 1);
  }

  static ModelCluster formed(int nodeCount, int replicas, int nodesPerZone) {
    ModelCluster cluster = new ModelCluster(nodeCount, replicas, nodesPerZone);
    IntStream.range(1, nodeCount).forEach(i -> cluster.start());
    cluster.settle();
    return cluster;
  }

  Node start() {
    long id = nodes.size() + 1L;
    return start(new Node(id, "node-" + id, "zone-" + (id - 1) / nodesPerZone, false));
  }

  /** The node comes back at its address, under a new identity. */
  Node wipe(long id) {
    up.remove(id);
    return start(new Node(nodes.size() + 1L, nodes.get(id).address(), nodes.get(id).zone(), false));
  }

  /** The node gives up its untrusted disk by itself. */
  Node rejoin(long id) {
    erased.put(nodes.size() + 1L, List.of(id));
    return wipe(id);
  }

  void restartIn(long id, String zone) {
    start(nodes.get(id).heardAt(nodes.get(id).address(), zone));
  }

  /** A controller that has heard nobody takes over. */
  void changeController() {
    liveness = new NodeLiveness(() -> nowMs, () -> nowMs);
  }

  private Node start(Node node) {
    nodes.put(node.id(), node);
    up.add(node.id());
    return node;
  }

  /** The nodes stop, and are silent for long enough to count as dead. */
  void kill(Long... ids) {
    up.removeAll(List.of(ids));
    pass(11);
  }

  /** Time passes, in which the nodes report, and nothing is planned. */
  void pass(int seconds) {
    for (int second = 0; second < seconds; second++) {
      nowMs += 1000;
      liveness.tick();
      hearAll();
    }
  }

  /** Time passes for all but the controller. */
  void pauseController(int seconds) {
    nowMs += 1000L * seconds;
    liveness.tick();
  }

  /** One round of reports, one plan, and its edit. */
  MapEdit step() {
    hearAll();
    MapEdit edit = Planner.plan(map, liveness);
    commit(edit);
    return edit;
  }

  void settle() {
    for (int steps = 0; !step().isEmpty(); steps++) {
      assertThat(steps).as("the plans come to an end").isLessThan(200);
    }
  }

  AdminCommands orders() {
    return new AdminCommands(
        map, new MapMachine(null).summaries(), liveness, roomForRuns, IDENTITY_DRAW);
  }

  Reply order(Request.ToController request) {
    AdminCommands orders = orders();
    Reply reply = orders.decide(request);
    commit(orders.edit());
    return reply;
  }

  RunRecord open(long run) {
    return ((Reply.Run) order(new Request.OpenRun(run, RunSettings.of(4)))).run();
  }

  void commit(MapEdit edit) {
    map = edit.isEmpty() ? map : edit.applyTo(map);
  }

  List<Group> dataGroups() {
    return map.groups().subList(1, map.groups().size());
  }

  List<Group> groupsOf(RunRecord run) {
    return Arrays.stream(map.groupListOf(run)).mapToObj(map.groups()::get).toList();
  }

  /** Over the nodes that are up, how often each is among the first members of these targets. */
  IntSummaryStatistics shares(List<Group> groups, int firstMembers) {
    return up.stream().mapToInt(node -> share(groups, firstMembers, node)).summaryStatistics();
  }

  static int share(List<Group> groups, int firstMembers, long node) {
    return (int)
        groups.stream()
            .filter(group -> group.target().subList(0, firstMembers).contains(node))
            .count();
  }

  private void hearAll() {
    Map<Long, List<NodeReport.Replica>> held = new HashMap<>();
    List<Long> closing =
        map.runs().stream()
            .filter(run -> run.state() == State.CLOSING)
            .map(RunRecord::run)
            .toList();
    for (Group group : map.groups()) {
      List<Long> alive = group.target().stream().filter(up::contains).toList();
      boolean serving =
          group.members().voters().stream().filter(up::contains).count()
              >= group.members().majority();
      Membership members =
          group.settled()
              ? group.members()
              : new Membership(group.members().index() + 1, group.target(), List.of());
      for (long node : group.candidates().stream().filter(up::contains).toList()) {
        boolean owner = serving && alive.indexOf(node) == 0;
        held.computeIfAbsent(node, any -> new ArrayList<>())
            .add(
                new NodeReport.Replica(
                    group.id(),
                    1,
                    1,
                    SalvageState.NONE,
                    owner,
                    true,
                    0,
                    0,
                    0,
                    0,
                    serving ? members : group.members(),
                    0,
                    owner ? closing : List.of(),
                    restarted.contains(node) ? NodeReport.Trust.WAITING : NodeReport.Trust.FULL,
                    List.of(),
                    0,
                    List.of(),
                    false));
      }
    }
    up.forEach(id -> liveness.hear(report(nodes.get(id), held.getOrDefault(id, List.of()))));
  }

  NodeReport report(Node node, List<NodeReport.Replica> replicas) {
    int fillPermille = full.contains(node.id()) ? 900 : 0;
    return new NodeReport(
        1,
        node.id(),
        node.address(),
        node.zone(),
        map.version(),
        new NodeReport.Gauges(
            usableBytes.applyAsLong(node.id()),
            usableBytes.applyAsLong(node.id()),
            0,
            fillPermille,
            false,
            0,
            0,
            0,
            0,
            0,
            0,
            0,
            0,
            false,
            false,
            Fitness.USUAL,
            List.of()),
        new NodeReport.Counters(0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0),
        replicas,
        List.of(),
        List.of(),
        RecentCounts.NONE,
        NodeReport.Costs.NONE,
        List.of(),
        new NodeReport.Kin(erased.getOrDefault(node.id(), List.of()), "", Boot.UNKNOWN),
        DroppedPuts.NONE,
        releases.getOrDefault(node.id(), NodeRelease.PLAIN),
        NodeReport.Flow.NONE);
  }
}
