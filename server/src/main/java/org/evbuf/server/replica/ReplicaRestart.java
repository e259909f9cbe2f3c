package org.evbuf.server.replica;

import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Membership;
import org.evbuf.server.controller.MapMachine;
import org.evbuf.server.peer.PeerTable;
import org.evbuf.server.peer.Restart;
import org.evbuf.server.raft.RestartHost;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves one replica's wait after a restart, from the map and from what peers have said. */
final class ReplicaRestart implements RestartHost {
  private static final Logger LOG = LoggerFactory.getLogger(Replica.class);

  private final int group;
  private final Restart restart;
  private final MapMachine cachedMap;
  private final PeerTable peers;

  ReplicaRestart(int group, Restart restart, MapMachine cachedMap, PeerTable peers) {
    this.group = group;
    this.restart = restart;
    this.cachedMap = cachedMap;
    this.peers = peers;
  }

  @Override
  public boolean mayHaveForgotten() {
    return restart.mayHaveForgotten(group);
  }

  @Override
  public Membership mapsMembers() {
    ClusterMap.Group known = cachedMap.group(group);
    return known == null ? Membership.NONE : known.members();
  }

  @Override
  public boolean declaredLost(long peer) {
    return cachedMap.isLost(peer);
  }

  @Override
  public boolean gone(long peer) {
    return restart.gone(peer);
  }

  @Override
  public void onWaitGivenUp() {
    LOG.warn(
        "Group {} goes on after this node's restart without the word of a node that was declared"
            + " lost, or that distrusts its disk",
        group);
  }

  @Override
  public void onDiverged(long peer) {
    restart.onDiverged(group);
    LOG.error(
        "Group {} has two histories: {} went on without entries that are"
            + " committed here, so a disk was rolled back. This copy is kept, and takes no part."
            + " See \"Two histories\" in docs/recovery.md",
        group,
        peers.addressOf(peer));
  }
}
