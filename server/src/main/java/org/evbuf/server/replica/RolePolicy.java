package org.evbuf.server.replica;

import java.util.List;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Fitness;
import org.evbuf.server.controller.MapMachine;
import org.evbuf.server.fitness.Assessor;
import org.evbuf.server.peer.NodeLoad;
import org.evbuf.server.peer.Pace;
import org.evbuf.server.peer.PeerTable;
import org.evbuf.server.raft.RaftPolicy;
import org.evbuf.server.store.Store;

/**
 * Decides, from the map and the nodes' health, which of a group's members should own it and which
 * followers should get payloads first. No safety rule depends on it.
 */
final class RolePolicy implements RaftPolicy {

  /** At 84 bytes each, these take 22 MB of a node's heap. */
  private static final int KEPT_ENTRIES_OF_NODE = 1 << 18;

  private final int group;
  private final Store store;
  private final MapMachine cachedMap;
  private final PeerTable peers;

  RolePolicy(int group, Store store, MapMachine cachedMap, PeerTable peers) {
    this.group = group;
    this.store = store;
    this.cachedMap = cachedMap;
    this.peers = peers;
  }

  /**
   * Its owner steps down even with no successor, so that callers are told. Until then they are
   * better off waiting, as an election would add three syncs to the stall.
   */
  boolean diskIsDead() {
    return diskSilentMs() >= Assessor.HUNG_MS;
  }

  @Override
  public boolean fitToLead(List<Long> voters) {
    return diskSilentMs() < Assessor.STALLED_MS
        && (store.reader().runningReadMs() < Assessor.STALLED_MS
            || voters.stream()
                .noneMatch(each -> peers.fitnessOf(each).fitterThan(peers.ownFitness())));
  }

  /** An owner needs its reads as much as its syncs. But one dead sector stops only its own. */
  private long diskSilentMs() {
    return Math.max(store.activity().runningSyncMs(), store.reader().silentMs());
  }

  @Override
  public int rank() {
    return rankOf(peers.selfId())
        + (peers.ownFitness().fit() ? 0 : cachedMap.map().shape().replicas());
  }

  @Override
  public boolean takenOut(long peer) {
    return cachedMap.isOut(peer);
  }

  @Override
  public boolean needsRelief(long node) {
    return peers.fitnessOf(node).needsRelief();
  }

  @Override
  public int paceOf(long node) {
    return Pace.of(peers.healthOf(node));
  }

  @Override
  public boolean overfull(long peer) {
    return peers.healthOf(peer).overfull();
  }

  @Override
  public boolean silent(long peer) {
    return peers.quiet(peer);
  }

  @Override
  public boolean getsNoEntries(long peer) {
    return peers.links.dataLinkStalled(peer);
  }

  @Override
  public boolean choosesAll() {
    return group == ClusterMap.CONTROLLER;
  }

  @Override
  public int expectedMs(long follower) {
    NodeLoad load = peers.healthOf(follower).load();
    return load.expectedMs()
        + (load.fitness().reason() == Fitness.Reason.NONE ? 0 : Assessor.STALLED_MS);
  }

  /**
   * A preferred owner that is following has given the group up or just come back, so it goes last.
   */
  @Override
  public int preferenceFor(long follower) {
    int rank = rankOf(follower);
    return rank == 0 ? cachedMap.map().shape().replicas() : rank;
  }

  @Override
  public int usualCommitMs() {
    return ownLoad().putMs() + ownLoad().waitMs();
  }

  @Override
  public int ownSyncMs() {
    return ownLoad().syncMs();
  }

  @Override
  public int syncMs(long member) {
    return peers.healthOf(member).load().syncMs();
  }

  private NodeLoad ownLoad() {
    return peers.healthOf(peers.selfId()).load();
  }

  @Override
  public int keptEntries() {
    ClusterMap.Shape shape = cachedMap.map().shape();
    return KEPT_ENTRIES_OF_NODE / Math.max(8, shape.groupsPerNode() * shape.replicas());
  }

  /** The member's place in the group's target, where 0 is the preferred owner. */
  private int rankOf(long member) {
    ClusterMap.Group record = cachedMap.group(group);
    int place = record == null ? 0 : record.target().indexOf(member);
    return place < 0 ? cachedMap.map().shape().replicas() : place;
  }
}
