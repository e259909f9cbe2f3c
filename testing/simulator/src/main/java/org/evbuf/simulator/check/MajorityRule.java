package org.evbuf.simulator.check;

import static org.evbuf.simulator.world.Violation.Rule.SAVED_ONCE_ACKNOWLEDGED;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import org.evbuf.protocol.Membership;
import org.evbuf.server.peer.Packet;
import org.evbuf.server.peer.PeerMessage;
import org.evbuf.server.raft.Generation;
import org.evbuf.server.raft.RaftMessage;
import org.evbuf.server.raft.RaftState.Position;
import org.evbuf.server.store.Frame;
import org.evbuf.simulator.cluster.Cluster;
import org.evbuf.simulator.cluster.SimNode;
import org.evbuf.simulator.world.Host;
import org.evbuf.simulator.world.Network;
import org.evbuf.simulator.world.Timeline;
import org.evbuf.simulator.world.Violation;
import org.jspecify.annotations.Nullable;

/**
 * Checks that every payload which a client knows to be saved, and no worker may have deleted, would
 * survive the loss of any minority of its group's voters. It asks no running node: a copy counts if
 * recovery would find the very bytes in a disk's synced blocks, and the voters are those of the
 * best log on any disk.
 *
 * <p>It checks at each acknowledgement, and after each write or fault that can take a copy away or
 * change the voters. A voter whose disk a fault has harmed counts as a failed holder, one of that
 * minority, until it is seen to hold the payload again. Once it has been told to rejoin empty, the
 * other voters must be a majority without it. Learners count only once faults have left no voter an
 * intact copy.
 *
 * <p>A salvage may leave a payload with fewer holders, or none among the members. Until the group
 * has all its voters and they have that payload, every disk must then keep its copy, through each
 * discard and each installed state. Only a fault or a dump's receipt excuses it.
 */
public final class MajorityRule implements Network.Tap, Checker.Saves {
  /** A copy that a voter lacks, of a payload that was first known to be saved at that time. */
  public record LateCopy(Key key, SimNode voter, long savedMs) {}

  private record Count(int intact, int failed) {
    boolean outlastsMinorityOf(Membership members) {
      return intact > 0 && intact + failed > (members.voters().size() - 1) / 2;
    }
  }

  private static final class Payload {
    final Key key;
    final byte[] value;
    final int group;
    final long sentUs;
    final long savedMs;
    final BooleanSupplier mayBeDeleted;
    final Map<DiskCopies, Long> lastHeldUs = new HashMap<>();

    /** The same since a salvage, for members and others alike. */
    final Map<DiskCopies, Long> keptUs = new HashMap<>();

    long generation = Long.MAX_VALUE;
    long lineage = Long.MAX_VALUE;
    boolean leftToLearners;

    Payload(
        Key key, byte[] value, int group, long sentUs, long savedMs, BooleanSupplier mayBeDeleted) {
      this.key = key;
      this.value = value;
      this.group = group;
      this.sentUs = sentUs;
      this.savedMs = savedMs;
      this.mayBeDeleted = mayBeDeleted;
    }
  }

  private final Timeline timeline;
  private final Cluster cluster;
  private final Coverage coverage;
  private final Map<Host, DiskCopies> disks = new LinkedHashMap<>();
  private final Map<Key, Payload> payloads = new LinkedHashMap<>();
  private final Set<Long> toldToRejoin = new HashSet<>();
  private final Set<Key> lost = new HashSet<>();
  private final Set<Key> seen = new HashSet<>();
  private final Map<Integer, Membership> members = new TreeMap<>();

  /** The payloads to check again. */
  private final Set<Key> doubtful = new LinkedHashSet<>();

  /** The disks that changed while there was no payload to lose, and have not been read since. */
  private final Set<DiskCopies> unread = new LinkedHashSet<>();

  public MajorityRule(Timeline timeline, Cluster cluster, Coverage coverage) {
    this.coverage = coverage;
    this.timeline = timeline;
    this.cluster = cluster;
    cluster.onNewNode(this::watch);
  }

  private void watch(SimNode node) {
    DiskCopies disk = new DiskCopies(node, cluster.layout().sizes());
    disks.put(node.host(), disk);
    node.disk().watch((blocks, synced) -> onChange(disk, blocks, synced));
  }

  /** Another cluster is about to be formed on the same disks. */
  public void forgetCluster() {
    payloads.clear();
    seen.clear();
  }

  /** The nodes whose disks hold the payload of a saved fragment. */
  public List<SimNode> holdersOf(Key key) {
    checkAllDisks();
    Payload payload = payloads.get(key);
    return payload == null ? List.of() : holdersOf(payload);
  }

  private List<SimNode> holdersOf(Payload payload) {
    return disks.values().stream()
        .filter(disk -> disk.holds(payload.key, payload.value))
        .map(disk -> disk.node)
        .toList();
  }

  /** The holders of the newest payload that is short of a copy, if there is one. */
  public List<SimNode> holdersOfLateCopy() {
    checkAllDisks();
    return payloads.values().stream()
        .filter(payload -> !payload.mayBeDeleted.getAsBoolean())
        .map(this::holdersOf)
        .filter(holders -> holders.size() < cluster.layout().shape().replicas())
        .reduce(List.of(), (older, newer) -> newer);
  }

  /** The copies that running voters lack, of the live payloads that were sent by then. */
  public List<LateCopy> lateCopies(long sentBeforeUs) {
    checkAllDisks();
    List<LateCopy> late = new ArrayList<>();
    for (Payload payload : payloads.values()) {
      if (payload.sentUs < sentBeforeUs && !payload.mayBeDeleted.getAsBoolean()) {
        for (long voter : membersOf(payload.group).voters()) {
          DiskCopies disk = diskOf(voter);
          if (disk != null && disk.node.works() && !disk.holds(payload.key, payload.value)) {
            late.add(new LateCopy(payload.key, disk.node, payload.savedMs));
          }
        }
      }
    }
    return late;
  }

  /** The live payloads that the node's disk holds. */
  public List<byte[]> payloadsOn(SimNode node) {
    DiskCopies disk = Objects.requireNonNull(disks.get(node.host()));
    refresh(disk);
    return payloads.values().stream()
        .filter(payload -> disk.holds(payload.key, payload.value))
        .map(payload -> payload.value)
        .toList();
  }

  /** Whether the disks of all the group's voters can be recovered. */
  public boolean hasAllVoters(int group) {
    checkAllDisks();
    List<Long> voters = membersOf(group).voters();
    return !voters.isEmpty() && voters.stream().allMatch(voter -> diskOf(voter) != null);
  }

  /** Whether enough of those can to elect an owner. */
  public boolean hasMajority(int group) {
    checkAllDisks();
    return membersOf(group).isQuorum(voter -> diskOf(voter) != null);
  }

  /** Whether the fragment's only copy went with a fault. */
  public boolean lost(Key key) {
    return lost.contains(key);
  }

  @Override
  public void onSaved(Key key, byte[] value, long sentUs, BooleanSupplier mayBeDeleted) {
    if (value.length > 0 && !mayBeDeleted.getAsBoolean() && seen.add(key)) {
      unread.forEach(this::refresh);
      unread.clear();
      int group = cluster.groupOf(key.run(), key.event());
      Payload payload = new Payload(key, value, group, sentUs, timeline.nowMs(), mayBeDeleted);
      payloads.put(key, payload);
      doubtful.add(key);
      checkDoubtful();
    }
  }

  @Override
  public void onDeleted(Key key) {
    payloads.remove(key);
    disks.values().forEach(disk -> disk.forget(key));
  }

  @Override
  public void onSend(Host from, Host to, Object message) {
    if (message instanceof Packet packet) {
      if (packet.from().boot() != 0) {
        // It restarted before it heard, and takes part again with all that its disk has.
        toldToRejoin.remove(packet.from().id());
      }
      for (PeerMessage each : packet.messages()) {
        if (each instanceof PeerMessage.Entries entries && entries.group() != 0) {
          RaftMessage.Append header = entries.header();
          long index = 0;
          List<Frame> frames = Frame.allIn(entries.spans());
          for (int i = 0; i < frames.size(); i++) {
            boolean members = DurableState.changesMembers(frames.get(i));
            index = members ? header.prevIndex() + 1 + i : index;
          }
          for (Host host : List.of(from, to)) {
            Objects.requireNonNull(disks.get(host))
                .await(entries.group(), new Position(index, header.term()));
          }
        } else if (each instanceof PeerMessage.Rejoin && toldToRejoin.add(packet.to())) {
          doubtful.addAll(payloads.keySet());
          checkAllDisks();
        }
      }
    }
  }

  private void onChange(DiskCopies disk, BitSet blocks, boolean synced) {
    if (!disk.onChange(blocks, synced)) {
      return;
    }
    if (payloads.isEmpty()) {
      unread.add(disk);
    } else {
      refresh(disk);
      checkDoubtful();
    }
  }

  private void checkAllDisks() {
    disks.values().forEach(this::refresh);
    checkDoubtful();
  }

  private void refresh(DiskCopies disk) {
    coverage.uncounted(() -> disk.refresh(doubtful::add));
    for (Map.Entry<Integer, Membership> known : members.entrySet()) {
      Membership now = findMembers(known.getKey());
      if (!now.equals(known.setValue(now))) {
        payloads.values().stream()
            .filter(payload -> payload.group == known.getKey())
            .forEach(payload -> doubtful.add(payload.key));
      }
    }
  }

  private void checkDoubtful() {
    List<Key> inDeletion = new ArrayList<>();
    while (!doubtful.isEmpty() && !cluster.hasTwoHistories()) {
      Key key = doubtful.iterator().next();
      doubtful.remove(key);
      Payload payload = payloads.get(key);
      if (payload != null && payload.mayBeDeleted.getAsBoolean()) {
        inDeletion.add(key);
      } else if (payload != null) {
        check(payload);
      }
    }
    // A delete may turn out to have failed.
    doubtful.addAll(inDeletion);
  }

  private void check(Payload payload) {
    if (isSafe(payload) || outlivesSalvage(payload)) {
      return;
    }
    // What was last found on the disks lacks the entries that have been appended since.
    for (DiskCopies disk :
        disks.values().stream().sorted(byLog(payload.group).reversed()).toList()) {
      refresh(disk);
      if (isSafe(payload) || outlivesSalvage(payload)) {
        return;
      }
    }
    Membership present = membersOf(payload.group);
    if (isLeftToLearners(payload, present)) {
      return;
    }
    if (cluster.layout().shape().replicas() == 1 && wentWithItsDisk(payload, present)) {
      lost.add(payload.key);
      onDeleted(payload.key);
      return;
    }
    List<String> voters = new ArrayList<>();
    for (long voter : present.voters()) {
      DiskCopies disk = diskOf(voter);
      voters.add(disk == null ? "a lost disk" : disk.node.toString());
    }
    throw new Violation(
        SAVED_ONCE_ACKNOWLEDGED,
        "%s is on the disks of %s, which is no majority of group %d: %s",
        payload.key,
        holdersOf(payload),
        payload.group,
        voters);
  }

  /** A disk that can't be recovered has no identity, and may have had the only log. */
  private boolean wentWithItsDisk(Payload payload, Membership present) {
    List<DiskCopies> voters =
        present.voters().stream().map(this::diskOf).filter(Objects::nonNull).toList();
    return (voters.isEmpty() || voters.size() < present.voters().size() ? disks.values() : voters)
        .stream().anyMatch(disk -> disk.node.disk().harmedSince(payload.sentUs));
  }

  /**
   * Whether its group has been salvaged since it was last safe. If so, checks that no copy went.
   */
  private boolean outlivesSalvage(Payload payload) {
    if (!salvagedSince(payload)) {
      return false;
    }
    for (DiskCopies disk : disks.values()) {
      if (disk.holds(payload.key, payload.value)) {
        payload.keptUs.put(disk, timeline.nowUs());
        continue;
      }
      Long keptUs = payload.keptUs.remove(disk);
      if (keptUs != null
          && !disk.node.disk().harmedSince(keptUs)
          && !disk.node.dumpedSince(payload.sentUs)
          && !wasMovedWithinFormerLineage(payload, disk.lineage())) {
        throw new Violation(
            SAVED_ONCE_ACKNOWLEDGED,
            "%s gave up its copy of %s, which salvaged group %d has yet to make safe",
            disk.node,
            payload.key,
            payload.group);
      }
    }
    return true;
  }

  /** Nodes that have yet to be shut out may finish a move among themselves. */
  private boolean wasMovedWithinFormerLineage(Payload payload, long lineage) {
    return disks.values().stream().anyMatch(disk -> disk.lineage() > lineage)
        && disks.values().stream()
                .filter(disk -> disk.lineage() == lineage && disk.holds(payload.key, payload.value))
                .count()
            >= cluster.layout().shape().replicas();
  }

  private boolean salvagedSince(Payload payload) {
    return Generation.ofIndex(membersOf(payload.group).index()) > payload.generation
        || disks.values().stream().anyMatch(disk -> disk.lineage() > payload.lineage)
        || (membersOf(payload.group).voters().isEmpty() && awaitsHeir(payload.group));
  }

  /** The naming of an heir ends the group's logs, even if the heir then never begins. */
  private boolean awaitsHeir(int group) {
    return cluster.upNodes().stream()
        .map(node -> node.map().groups())
        .anyMatch(groups -> group < groups.size() && groups.get(group).awaitsHeir());
  }

  private boolean isLeftToLearners(Payload payload, Membership present) {
    Count voters = count(payload, present.voters());
    payload.leftToLearners |= voters.intact == 0 && voters.failed > 0;
    return payload.leftToLearners && count(payload, present.all()).outlastsMinorityOf(present);
  }

  private boolean isSafe(Payload payload) {
    Membership present = membersOf(payload.group);
    if ((salvagedSince(payload) && present.voters().size() < cluster.layout().shape().replicas())
        || !count(payload, present.voters()).outlastsMinorityOf(present)) {
      return false;
    }
    payload.generation = Generation.ofIndex(present.index());
    payload.lineage = lineageOf(payload.group);
    payload.leftToLearners = false;
    payload.keptUs.clear();
    return true;
  }

  private Count count(Payload payload, List<Long> nodes) {
    int intact = 0;
    int failed = 0;
    for (long voter : nodes) {
      DiskCopies disk = diskOf(voter);
      if (toldToRejoin.contains(voter)) {
        continue;
      }
      if (disk != null && disk.holds(payload.key, payload.value)) {
        payload.lastHeldUs.put(disk, timeline.nowUs());
        intact++;
      } else if (disk == null
          || disk.node.disk().harmedSince(payload.lastHeldUs.getOrDefault(disk, payload.sentUs))) {
        failed++;
      }
    }
    return new Count(intact, failed);
  }

  private Membership membersOf(int group) {
    return members.computeIfAbsent(group, this::findMembers);
  }

  private Membership findMembers(int group) {
    return disks.values().stream()
        .max(byLog(group))
        .map(disk -> disk.members(group))
        .orElse(Membership.NONE);
  }

  private long lineageOf(int group) {
    long latest = 0;
    for (DiskCopies disk : disks.values()) {
      latest = Math.max(latest, disk.lineageOf(group));
    }
    return latest;
  }

  /** Terms and indexes compare only within a lineage. */
  private static Comparator<DiskCopies> byLog(int group) {
    return Comparator.<DiskCopies>comparingLong(disk -> disk.lineageOf(group))
        .thenComparing(disk -> disk.last(group));
  }

  private @Nullable DiskCopies diskOf(long voter) {
    for (DiskCopies disk : disks.values()) {
      if (disk.nodeId() == voter) {
        return disk;
      }
    }
    return null;
  }
}
