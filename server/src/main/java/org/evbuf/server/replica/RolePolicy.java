package org.evbuf.server.replica;

import java.util.List;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.server.controller.MapMachine;
import org.evbuf.server.peer.NodeHealth;
import org.evbuf.server.peer.NodeLoad;
import org.evbuf.server.peer.PeerTable;
import org.evbuf.server.raft.RaftPolicy;
import org.evbuf.server.store.Store;

/**
 * Decides, from the map and the nodes' health, which of a group's members should own it and which
 * followers should get payloads first. No safety rule depends on it.
 */
final class RolePolicy implements RaftPolicy {
  /** A disk that has been at one sync for this long has stalled. */
  private static final long STALLED_SYNC_MS = 1000;

  private static final long DEAD_SYNC_MS = 3000;
  private static final long SILENT_MS = 300;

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
   * Stepping down is no help while the other voters' disks are slow too, as when they share one.
   */
  boolean shouldStepDown(List<Long> voters) {
    return diskSilentMs() >= DEAD_SYNC_MS || anotherWouldDoBetter(voters);
  }

  @Override
  public boolean fitToLead(List<Long> voters) {
    return diskSilentMs() < STALLED_SYNC_MS && !anotherWouldDoBetter(voters);
  }

  /** An owner needs its reads as much as its syncs. But one dead sector stops only its own. */
  private long diskSilentMs() {
    return Math.max(store.activity().runningSyncMs(), store.reader().silentMs());
  }

  private boolean anotherWouldDoBetter(List<Long> voters) {
    long stalledMs = Math.max(store.activity().runningSyncMs(), store.reader().runningReadMs());
    return stalledMs >= STALLED_SYNC_MS
        && voters.stream()
            .anyMatch(
                voter ->
                    voter != peers.selfId() && peers.live(voter) && !peers.healthOf(voter).slow());
  }

  @Override
  public int rank() {
    return rankOf(peers.selfId());
  }

  @Override
  public boolean takenOut(long peer) {
    return cachedMap.isOut(peer);
  }

  @Override
  public boolean overfull(long peer) {
    return peers.healthOf(peer).overfull();
  }

  @Override
  public boolean silent(long peer) {
    return !peers.heardWithin(peer, SILENT_MS);
  }

  @Override
  public boolean getsNoEntries(long peer) {
    return peers.dataLinkStalled(peer);
  }

  @Override
  public boolean choosesAll() {
    return group == ClusterMap.CONTROLLER;
  }

  @Override
  public int expectedMs(long follower) {
    NodeHealth health = peers.healthOf(follower);
    return health.load().expectedMs() + (health.slow() ? (int) STALLED_SYNC_MS : 0);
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
