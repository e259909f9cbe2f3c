package org.evbuf.protocol;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evbuf.protocol.wire.AtMost;
import org.evbuf.protocol.wire.Codec;
import org.evbuf.protocol.wire.FormerComponents;
import org.evbuf.protocol.wire.Packed;
import org.evbuf.protocol.wire.Release;
import org.evbuf.protocol.wire.Since;

/**
 * The controller's records, which every node caches and serves. A stale map costs redirects, never
 * a wrong answer.
 *
 * @param groups indexed by group number; group 0 is the controller and holds no events
 * @param groupLists each a list of group numbers, shared by the runs that use the same groups
 * @param level what every node may write. See {@link Release}
 * @param nextLevel what every disk is to be marked for. Once all are, the level follows
 */
public record ClusterMap(
    long clusterId,
    long version,
    Shape shape,
    List<Node> nodes,
    List<Group> groups,
    @Packed(GroupLists.Form.class) List<int[]> groupLists,
    @Packed(RunTable.Form.class) List<RunRecord> runs,
    Lineage lineage,
    @Since(14) int level,
    @Since(14) int nextLevel) {

  public static final int CONTROLLER = 0;
  public static final Codec<ClusterMap> CODEC = Codec.ofUnit(ClusterMap.class);

  /** The map of a node that has joined no cluster. */
  public static final ClusterMap NONE =
      new ClusterMap(0, 0, new Shape(1, 1, 1), List.of(), List.of(), List.of(), List.of());

  public ClusterMap {
    groupLists = GroupLists.of(groupLists);
    runs = RunTable.of(runs);
    level = Math.max(level, Release.FIRST_LEVEL);
    nextLevel = Math.max(nextLevel, level);
  }

  /** At the first level. */
  public ClusterMap(
      long clusterId,
      long version,
      Shape shape,
      List<Node> nodes,
      List<Group> groups,
      List<int[]> groupLists,
      List<RunRecord> runs,
      Lineage lineage) {
    this(clusterId, version, shape, nodes, groups, groupLists, runs, lineage, 0, 0);
  }

  @FormerComponents(before = 12)
  public ClusterMap(
      long clusterId,
      long version,
      Shape shape,
      List<Node> nodes,
      List<Group> groups,
      @Packed(GroupLists.Form.class) List<int[]> groupLists,
      @Packed(RunTable.Form.class) List<RunRecord> runs) {
    this(clusterId, version, shape, nodes, groups, groupLists, runs, Lineage.FIRST);
  }

  /** Levels never fall, so a lower one changes nothing. */
  public ClusterMap raisedTo(int newLevel, int newNextLevel) {
    return new ClusterMap(
        clusterId,
        version,
        shape,
        nodes,
        groups,
        groupLists,
        runs,
        lineage,
        Math.max(level, newLevel),
        Math.max(nextLevel, newNextLevel));
  }

  public ClusterMap withRuns(List<RunRecord> others) {
    return new ClusterMap(
        clusterId, version, shape, nodes, groups, groupLists, others, lineage, level, nextLevel);
  }

  /** Why it lacks the run. A node hides those from a client that its level has no form for. */
  public String whyNoRun(long run) {
    String unopened = "run " + run + " has not been opened";
    return level <= Release.OWN.highestLevel()
        ? unopened
        : "%s, or needs level %d, which this client's %s lacks"
            .formatted(unopened, level, Release.OWN);
  }

  /** Whether it is newer than another map of its cluster. */
  public boolean supersedes(ClusterMap other) {
    return lineage.id() == other.lineage.id()
        ? version > other.version
        : lineage.id() > other.lineage.id();
  }

  /**
   * What forming a cluster fixes.
   *
   * @param nodes groups are first laid out when this many nodes have joined
   */
  public record Shape(int nodes, int replicas, int groupsPerNode) {
    public static final int DEFAULT_REPLICAS = 3;
    public static final int DEFAULT_GROUPS_PER_NODE = 8;

    public Shape {
      if (replicas != 1 && replicas != 3 && replicas != 5) {
        throw new IllegalArgumentException("replicas must be 1, 3 or 5, not " + replicas);
      }
      if (nodes < replicas) {
        throw new IllegalArgumentException(replicas + " replicas need as many nodes, not " + nodes);
      }
      if (groupsPerNode < 1 || groupsPerNode > 32) {
        throw new IllegalArgumentException("groups per node must be 1 to 32, not " + groupsPerNode);
      }
    }
  }

  /**
   * A node.
   *
   * @param id its disk's identity, never 0; an emptied disk gets a new one
   * @param address {@code host:port}
   * @param lost an operator has declared it lost. The record stays, so that it is never heard again
   * @param outUntilMs when its zone's time out ends by the controller's clock, since 1970; or 0
   * @param away it was drained, and has then fallen silent. The record stays, so that it is still
   *     draining if it returns. A lost node is away if it {@linkplain #missedSalvage missed a
   *     salvage}
   * @param drainedIn the map version after which it was ordered to drain, which tells orders apart
   * @param outUntilUptimeMs the cluster's uptime at which the time out ends, whatever the date; or
   *     0
   */
  public record Node(
      long id,
      @AtMost(Limits.MAX_TEXT_BYTES) String address,
      @AtMost(Limits.MAX_TEXT_BYTES) String zone,
      boolean draining,
      boolean lost,
      long outUntilMs,
      boolean away,
      long drainedIn,
      long outUntilUptimeMs) {
    @FormerComponents(before = 13)
    public Node(
        long id,
        String address,
        String zone,
        boolean draining,
        boolean lost,
        long outUntilMs,
        boolean away,
        long drainedIn) {
      this(id, address, zone, draining, lost, outUntilMs, away, drainedIn, 0);
    }

    @FormerComponents(before = 4)
    public Node(long id, String address, String zone, boolean draining) {
      this(id, address, zone, draining, false, 0);
    }

    @FormerComponents(before = 5)
    public Node(
        long id, String address, String zone, boolean draining, boolean lost, long outUntilMs) {
      this(id, address, zone, draining, lost, outUntilMs, false);
    }

    @FormerComponents(before = 12)
    public Node(
        long id,
        String address,
        String zone,
        boolean draining,
        boolean lost,
        long outUntilMs,
        boolean away) {
      this(id, address, zone, draining, lost, outUntilMs, away, 0);
    }

    /** Whether its zone is taken out: it owns no group, and its silence starts no repair. */
    public boolean out() {
      return outUntilMs != 0;
    }

    /** Whether only its record is left, so that nobody should look for it. */
    public boolean retired() {
      return lost || away;
    }

    /** Whether it is meant to be up, and to hold replicas. */
    public boolean inService() {
      return !draining && !away;
    }

    /** It has reported from there. The time out of a zone that it has left is no longer its own. */
    public Node heardAt(String newAddress, String newZone) {
      return new Node(
          id,
          newAddress,
          newZone,
          draining,
          lost,
          zone.equals(newZone) ? outUntilMs : 0,
          false,
          drainedIn,
          zone.equals(newZone) ? outUntilUptimeMs : 0);
    }

    /** A repeated order changes nothing. */
    public Node drained(long version) {
      return draining
          ? this
          : new Node(id, address, zone, true, lost, outUntilMs, away, version, outUntilUptimeMs);
    }

    /** One that is away stays so, unless it is now awaited. */
    public Node undrained(boolean awaited) {
      return new Node(
          id,
          address,
          zone,
          false,
          lost,
          outUntilMs,
          away && !awaited,
          drainedIn,
          outUntilUptimeMs);
    }

    public Node takenOut(long untilMs, long untilUptimeMs) {
      return new Node(id, address, zone, draining, lost, untilMs, away, drainedIn, untilUptimeMs);
    }

    public Node broughtBack() {
      return takenOut(0, 0);
    }

    public Node goneAway() {
      return new Node(id, address, zone, draining, lost, 0, true, drainedIn);
    }

    /** A lost node is draining too. */
    public Node declaredLost() {
      return new Node(id, address, zone, true, true, 0, false);
    }

    /** It is lost, as the controller was salvaged without it. */
    public Node shutOut() {
      return new Node(id, address, zone, true, true, 0, true);
    }

    /** Whether it was {@link #shutOut}, and has been neither declared lost nor replaced since. */
    public boolean missedSalvage() {
      return lost && away;
    }
  }

  /** The node that a salvage has named to carry a group on, and the generation that it starts. */
  public record Heir(long node, long generation) {}

  /**
   * A group.
   *
   * @param target where the controller wants its replicas, the preferred owner first
   * @param members the newest committed membership that its owner has reported
   * @param dropped the nodes that have lost their place in the target. An owner with an older map
   *     may have made them voters, so they stay here until the group is known to have a newer one
   * @param heir that of the group's last salvage. It is named before it starts, and may never have
   */
  public record Group(
      int id, List<Long> target, Membership members, List<Long> dropped, Optional<Heir> heir) {
    /** Among the dropped, stands for every node: the group's earlier targets are not known. */
    public static final long ANY_NODE = 0;

    /** A group whose earlier targets are not known. */
    @FormerComponents(before = 6)
    public Group(int id, List<Long> target, Membership members) {
      this(id, target, members, List.of(ANY_NODE));
    }

    @FormerComponents(before = 12)
    public Group(int id, List<Long> target, Membership members, List<Long> dropped) {
      this(id, target, members, dropped, Optional.empty());
    }

    public Group withMembers(Membership newMembers) {
      return new Group(id, target, newMembers, dropped, heir);
    }

    public Group withDropped(List<Long> newDropped) {
      return new Group(id, target, members, newDropped, heir);
    }

    public Group withHeir(Heir newHeir) {
      return new Group(id, target, members, dropped, Optional.of(newHeir));
    }

    /** No owner of an earlier generation may serve. */
    public long lastGeneration() {
      return Math.max(members.generation(), heir.isPresent() ? heir.get().generation : 0);
    }

    /** Whether a salvage has ended its last generation, and no new one is known to have begun. */
    public boolean awaitsHeir() {
      return lastGeneration() > members.generation();
    }

    public Group withTarget(List<Long> newTarget) {
      return new Group(
          id,
          List.copyOf(newTarget),
          members,
          Stream.concat(dropped.stream(), target.stream())
              .filter(node -> !newTarget.contains(node))
              .toList(),
          heir);
    }

    /** Whether the node may be a member, be it one that the map has yet to hear of. */
    public boolean mayInclude(long node) {
      return members.includes(node)
          || target.contains(node)
          || dropped.contains(node)
          || dropped.contains(ANY_NODE);
    }

    /** The nodes worth asking for the owner, the likeliest first. */
    public List<Long> candidates() {
      return Stream.concat(target.stream(), members.voters().stream()).distinct().toList();
    }

    /** Whether its replicas are where the controller wants them. */
    public boolean settled() {
      return members.learners().isEmpty()
          && members.voters().size() == target.size()
          && members.voters().containsAll(target);
    }
  }

  /** A cluster's id as people see it. */
  public static String nameOf(long clusterId) {
    return "%016x".formatted(clusterId);
  }

  /** Searches the list: index the nodes yourself where it matters. */
  public Optional<Node> node(long id) {
    return nodes.stream().filter(node -> node.id == id).findFirst();
  }

  public Optional<RunRecord> run(long run) {
    return runTable().find(run);
  }

  /** {@link #runs}, with its indexes. */
  public RunTable runTable() {
    return (RunTable) runs;
  }

  /** {@link #groupLists}, with its searches. */
  public GroupLists groupListTable() {
    return (GroupLists) groupLists;
  }

  /** The run's groups, by slot. */
  public int[] groupListOf(RunRecord run) {
    return groupLists.get(run.groupList());
  }

  /** Where the nodes that {@linkplain Node#missedSalvage missed a salvage} were. */
  public List<String> shutOutAddresses() {
    Set<String> inUse =
        nodes.stream()
            .filter(node -> !node.retired())
            .map(Node::address)
            .collect(Collectors.toSet());
    return nodes.stream()
        .filter(node -> node.missedSalvage() && !inUse.contains(node.address))
        .map(Node::address)
        .distinct()
        .toList();
  }

  /** The groups of the run's stand-ins, by slot; or the homes again, if it has no judges. */
  public int[] standInsOf(RunRecord run) {
    int[] list = groupListOf(run);
    return run.judges().exist()
        ? Arrays.stream(run.judges().unpack(list.length).standIns())
            .map(slot -> list[slot])
            .toArray()
        : list;
  }

  /** The slots whose groups judge no more in this run, having been salvaged since it opened. */
  public BitSet silencedSlots(RunRecord run) {
    BitSet silenced = new BitSet();
    if (run.judges().exist()) {
      int[] list = groupListOf(run);
      Map<Integer, Long> atOpening = run.judges().unpack(list.length).generations();
      for (int slot = 0; slot < list.length; slot++) {
        int group = list[slot];
        silenced.set(
            slot,
            group < groups.size()
                && groups.get(group).members.generation() > atOpening.getOrDefault(group, 0L));
      }
    }
    return silenced;
  }

  /**
   * The open runs in which both judges of some slot have been salvaged. That slot refuses its new
   * ranges for the rest of the run, though every group may be served.
   */
  public List<RunRecord> runsLackingJudges() {
    return groups.stream().allMatch(group -> group.members.generation() == 0)
        ? List.of()
        : runTable().unclosed().stream()
            .filter(run -> run.state() == RunRecord.State.OPEN && lacksJudges(run))
            .toList();
  }

  private boolean lacksJudges(RunRecord run) {
    BitSet silenced = silencedSlots(run);
    if (silenced.isEmpty()) {
      return false;
    }
    int slots = groupListOf(run).length;
    Judges.Table judges = run.judges().unpack(slots);
    return IntStream.range(0, slots)
        .anyMatch(
            slot -> silenced.get(judges.standIns()[slot]) && silenced.get(judges.referees()[slot]));
  }

  /**
   * Whether, with only these groups served, some open run has more stopped than it allows. A slot
   * without judges never recovers, so one is too many, unless the run allows all.
   */
  public boolean tooManyStopped(BitSet served) {
    return runsLackingJudges().stream().anyMatch(run -> run.settings().maxStoppedPercent() < 100)
        || (served.nextClearBit(0) < groups.size() && tooManyUnserved(served));
  }

  private boolean tooManyUnserved(BitSet served) {
    for (RunRecord run : runTable().unclosed()) {
      int[] list = groupListOf(run);
      if (run.state() == RunRecord.State.OPEN
          && 100 * Arrays.stream(list).filter(group -> !served.get(group)).count()
              > (long) run.settings().maxStoppedPercent() * list.length) {
        return true;
      }
    }
    return false;
  }

  public Placement placementOf(RunRecord run) {
    return new Placement(run.run(), run.settings().rangeWidth(), groupListOf(run).length);
  }
}
