package org.evbuf.server.cluster;

import java.util.List;
import java.util.function.Consumer;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Reply;
import org.evbuf.server.controller.MapMachine;
import org.evbuf.server.maintenance.Checkpointer;
import org.evbuf.server.peer.PeerTable;
import org.evbuf.server.raft.Leadership;
import org.evbuf.server.replica.Replica;
import org.evbuf.server.replica.Replicas;

/** Each node's part when an operator declares others lost, or takes their zone out. */
public final class Absences {
  private final MapMachine cachedMap;
  private final PeerTable peers;
  private final Replicas replicas;
  private final Checkpointer checkpointer;

  public Absences(
      MapMachine cachedMap, PeerTable peers, Replicas replicas, Checkpointer checkpointer) {
    this.cachedMap = cachedMap;
    this.peers = peers;
    this.replicas = replicas;
    this.checkpointer = checkpointer;
  }

  /**
   * The controller can't record a loss while it waits for the lost. All other groups learn of the
   * loss from the map.
   */
  public void endControllersWait(List<Long> nodes, Consumer<Reply> caller) {
    Replica controller = replicas.get(ClusterMap.CONTROLLER);
    for (long node : nodes) {
      if (controller != null && cachedMap.map().node(node).isPresent() && !peers.live(node)) {
        controller.rollbackGuard().giveUpOn(node);
      }
    }
    caller.accept(new Reply.Done());
  }

  /** Answers once no restart can make this node hear them again. */
  public void confirmLost(List<Long> nodes, Consumer<Reply> caller) {
    if (nodes.stream().allMatch(cachedMap::isLost)) {
      checkpointer.request(() -> caller.accept(new Reply.Done()));
    } else {
      caller.accept(new Reply.Busy(Answer.UNKNOWN, "the node has yet to get the new map"));
    }
  }

  /** Whether an owner's group would be hurt if the nodes that are out in that map were stopped. */
  public boolean needsThoseOut(Replica replica, long mapVersion) {
    Leadership<?> leadership = replica.leadership();
    return leadership == null
        || cachedMap.map().version() < mapVersion
        || !leadership.holders().canDoWithoutThoseOut();
  }
}
