package org.evbuf.server.cluster;

import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Membership;
import org.evbuf.server.controller.MapMachine;
import org.evbuf.server.peer.PeerTable;
import org.evbuf.server.raft.Leadership;
import org.evbuf.server.replica.Replica;
import org.evbuf.server.replica.Replicas;
import org.evbuf.server.replica.StoredEntry;
import org.evbuf.server.store.Space;

/**
 * Takes each group that this node owns to the controller's target, a step at a time: add a learner,
 * and swap it for the old member once it is filled. {@link OwnershipPolicy} moves the owner.
 */
public final class MembershipReconciler {
  private final Space space;
  private final MapMachine cachedMap;
  private final PeerTable peers;
  private final Replicas replicas;

  public MembershipReconciler(
      Space space, MapMachine cachedMap, PeerTable peers, Replicas replicas) {
    this.space = space;
    this.cachedMap = cachedMap;
    this.peers = peers;
    this.replicas = replicas;
  }

  public void reconcile() {
    for (Replica replica : replicas.held()) {
      Leadership<StoredEntry> leadership = replica.leadership();
      ClusterMap.Group group = cachedMap.group(replica.group);
      if (leadership != null
          && group != null
          && leadership.canChangeMembers()
          && space.fitsControl()) {
        Membership members = replica.members();
        if (!members.voters().containsAll(group.target())
            || members.voters().size() != group.target().size()) {
          leadership.wantAllCopies();
        }
        if (!peers.anyHasNewerMap(members.voters())) {
          new MemberChange(cachedMap, peers, leadership, replica, group.target()).make();
        }
      }
    }
  }
}
