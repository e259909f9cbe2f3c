package org.evbuf.simulator.cluster;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.NodeReport;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.RunRecord;
import org.evbuf.protocol.Tokens;
import org.evbuf.server.config.NodeSettings;
import org.evbuf.server.controller.MapMachine;
import org.evbuf.server.events.EventMachine;
import org.evbuf.server.replica.Replica;
import org.evbuf.simulator.check.Checker;
import org.evbuf.simulator.check.HolderRule;
import org.evbuf.simulator.world.Host;
import org.evbuf.simulator.world.Network;
import org.evbuf.simulator.world.SeededRandom;
import org.evbuf.simulator.world.SimDisk;
import org.evbuf.simulator.world.Timeline;
import org.evbuf.simulator.world.Violation;

/** The nodes, and what can be told of them as a whole. */
public final class Cluster implements Checker.Groups {
  private static final int SEEDS = 3;
  private static final int AUDIT_MS = 700;

  /** What a deleted event with a few fragments counts for against its node's cap. */
  private static final int DELETED_EVENT_BYTES = 330;

  private record Applied(long cluster, long lineage, int group, long index) {}

  private record Copy(int group, long node) {}

  private final Timeline timeline;
  private final SeededRandom random;
  private final Network network;
  private final Layout layout;
  private final List<SimNode> nodes = new ArrayList<>();
  private final Map<Applied, Long> digests = new HashMap<>();
  private final Map<Long, ClusterMap> mapsByRun = new HashMap<>();
  private final HolderRule holders = new HolderRule();
  private Consumer<SimNode> onNewNode = node -> {};
  private boolean twoHistories;
  private long nextDiskBytes;

  public Cluster(Timeline timeline, SeededRandom random, Network network, Layout layout) {
    this.timeline = timeline;
    this.random = random;
    this.network = network;
    this.layout = layout;
    nextDiskBytes = layout.diskBytes();
    network.tap(holders);
    audit();
  }

  /** The next node to be added gets this disk, rather than the layout's. */
  public void sizeNextDisk(long bytes) {
    nextDiskBytes = bytes;
  }

  /**
   * Replicas that have applied the same entries must have the same state, whenever and however they
   * got it.
   */
  private void audit() {
    ClusterMap newest = map();
    // Not from reports: asking a paused node for one would keep its clock of uptime going.
    boolean controlled =
        upNodes().stream()
            .flatMap(node -> node.core().replicas().stream())
            .anyMatch(each -> each.group == ClusterMap.CONTROLLER && each.serving());
    upNodes().forEach(node -> node.noteTrust(newest, controlled));
    if (twoHistories) {
      return;
    }
    for (SimNode node : nodes.stream().filter(SimNode::up).toList()) {
      for (Replica replica : node.core().replicas()) {
        if (replica.members().voters().size() == 1
            && layout.shape().replicas() == 1
            && node.disk().lostTwoSuperblocks()) {
          // If its last batch rotted too, only a peer could tell that it writes those entries anew.
          continue;
        }
        ClusterMap known = node.core().map();
        long cluster =
            (replica.machine() instanceof MapMachine map ? map.map() : known).clusterId();
        Applied applied =
            new Applied(cluster, known.lineage().id(), replica.group, replica.commit());
        long digest = replica.machine().digest();
        if (digests.computeIfAbsent(applied, first -> digest) != digest) {
          throw new Violation(
              Violation.Rule.INTERNAL, "%s differs from its peers at %s", node, applied);
        } else if (replica.machine() instanceof EventMachine events
            && events.comparison.differs()) {
          throw new Violation(
              Violation.Rule.INTERNAL, "%s says that it differs at %s", node, applied);
        }
      }
    }
    timeline.afterMs(AUDIT_MS, this::audit);
  }

  /** The group that has logged a put of the event's range, or else its home. */
  @Override
  public int groupOf(long run, long event) {
    return holders.holderOf(run, event).orElseGet(() -> homeOf(run, event));
  }

  public int homeOf(long run, long event) {
    // A run's placement never changes, so any map that has the run will do.
    ClusterMap map = mapsByRun.computeIfAbsent(run, first -> map());
    RunRecord record = map.run(run).orElseThrow();
    return map.groupListOf(record)[map.placementOf(record).slotOf(event)];
  }

  /** The groups over which a run is dealt. */
  public int[] groupsOf(long run) {
    ClusterMap map = map();
    return map.groupListOf(map.run(run).orElseThrow());
  }

  @Override
  public long termOfIssuer(long token) {
    int group = Tokens.groupOf(token, map().clusterId());
    return upNodes().stream()
        .flatMap(node -> node.replicas().stream())
        .filter(replica -> replica.group == group)
        .mapToLong(Replica::term)
        .reduce(0, Math::max);
  }

  @Override
  public long deletedEventsKept() {
    long capBytes =
        Math.min(
            layout.indexBytes() / 4, (long) layout.segments() * layout.sizes().segmentBytes() / 16);
    return capBytes / map().groups().size() / DELETED_EVENT_BYTES;
  }

  /** A scenario has gone past the limits of the promises, so replicas may differ from now on. */
  public void allowTwoHistories() {
    twoHistories = true;
  }

  public boolean hasTwoHistories() {
    return twoHistories;
  }

  /** The action is given each node before its first start. */
  public void onNewNode(Consumer<SimNode> action) {
    onNewNode = action;
  }

  public Layout layout() {
    return layout;
  }

  public List<String> seeds() {
    return IntStream.range(0, SEEDS).mapToObj(i -> Network.addressOf("n" + i)).toList();
  }

  /** Starts nodes on empty disks. */
  public void addNodes(int count) {
    for (int i = 0; i < count; i++) {
      addNode();
    }
  }

  /** Stops every node and empties its disk. */
  public void wipe() {
    nodes.forEach(SimNode::wipe);
    digests.clear();
    mapsByRun.clear();
    holders.forgetCluster();
  }

  private void addNode() {
    Host host = network.addHost("n" + nodes.size(), Role.NODE);
    String zone = "zone" + nodes.size() / layout.nodesPerZone();
    NodeSettings settings =
        new NodeSettings(
            host.address(), zone, seeds(), layout.indexBytes(), layout.sizes(), layout.limits());
    SimDisk disk = new SimDisk(timeline, random, host, nextDiskBytes);
    nextDiskBytes = layout.diskBytes();
    SimNode node = new SimNode(timeline, random, host, disk, settings);
    nodes.add(node);
    onNewNode.accept(node);
    node.start();
  }

  public List<SimNode> nodes() {
    return List.copyOf(nodes);
  }

  /** Without those that are half dead for good. */
  public List<SimNode> upNodes() {
    return nodes.stream().filter(SimNode::works).toList();
  }

  public List<NodeReport> reports() {
    return upNodes().stream().map(SimNode::report).toList();
  }

  /** The newest that a node has had. */
  public ClusterMap map() {
    return nodes.stream()
        .map(SimNode::map)
        .reduce(ClusterMap.NONE, (one, other) -> other.supersedes(one) ? other : one);
  }

  /** The running node that owns the group in the newest term. */
  public Optional<SimNode> ownerOf(int group) {
    SimNode owner = null;
    long term = -1;
    for (SimNode node : upNodes()) {
      for (NodeReport.Replica replica : node.report().replicas()) {
        if (replica.group() == group && replica.owner() && replica.term() > term) {
          owner = node;
          term = replica.term();
        }
      }
    }
    return Optional.ofNullable(owner);
  }

  /** The running nodes that hold a replica of the group. */
  public List<SimNode> holdersOf(int group) {
    return upNodes().stream()
        .filter(
            node -> node.report().replicas().stream().anyMatch(replica -> replica.group() == group))
        .toList();
  }

  /** The groups that lack an owner, or have too few voters, or a voter without a whole copy. */
  public List<Integer> degradedGroups() {
    List<SimNode> following = nodes.stream().filter(SimNode::follows).toList();
    List<NodeReport> reports = following.stream().map(SimNode::report).toList();
    Set<Copy> whole = new HashSet<>();
    Map<Integer, Long> terms = new HashMap<>();
    for (SimNode node : following) {
      node.core()
          .replicas()
          .forEach(replica -> terms.merge(replica.group, replica.term(), Math::max));
    }
    for (NodeReport report : reports) {
      report.replicas().stream()
          .filter(replica -> replica.whole() && replica.trust() == NodeReport.Trust.FULL)
          .forEach(replica -> whole.add(new Copy(replica.group(), report.id())));
    }
    int replicas = layout.shape().replicas();
    BitSet sound = new BitSet();
    for (NodeReport report : reports) {
      for (NodeReport.Replica replica : report.replicas()) {
        List<Long> members = replica.members().voters();
        if (replica.owner()
            && replica.term() == terms.getOrDefault(replica.group(), 0L)
            && Math.min(replica.copies(), members.size()) >= replicas
            && members.stream()
                .allMatch(member -> whole.contains(new Copy(replica.group(), member)))) {
          sound.set(replica.group());
        }
      }
    }
    // Before groups are laid out there is only the controller's.
    int groups = Math.max(map().groups().size(), 2);
    return IntStream.range(0, groups).filter(group -> !sound.get(group)).boxed().toList();
  }

  /** One line a node and a replica, for a failure's report. */
  public String describe() {
    StringBuilder text = new StringBuilder();
    for (SimNode node : nodes.subList(0, Math.min(nodes.size(), 10))) {
      if (!node.up()) {
        text.append(node).append(" is down\n");
        continue;
      }
      NodeReport report = node.report();
      text.append(
          "%s is %d, map %d, %s\n"
              .formatted(node, report.id(), report.mapVersion(), report.gauges()));
      report.replicas().forEach(replica -> text.append("  ").append(replica).append('\n'));
      report.runs().forEach(run -> text.append("  run %d %s\n".formatted(run.run(), run.ledger())));
    }
    return text.toString();
  }
}
