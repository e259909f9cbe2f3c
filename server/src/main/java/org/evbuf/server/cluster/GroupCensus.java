package org.evbuf.server.cluster;

import java.util.function.Consumer;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Limits;
import org.evbuf.server.controller.MapMachine;
import org.evbuf.server.peer.PeerMessage;
import org.evbuf.server.peer.PeerTable;
import org.evbuf.server.peer.Restart;
import org.evbuf.server.raft.Leadership;
import org.evbuf.server.replica.ControllerReplica;
import org.evbuf.server.replica.Replicas;
import org.evbuf.server.support.Ticks;

/**
 * Asks the controller, once after a restart, how many groups there are. The node can have forgotten
 * nothing of a group that is laid out later, so it needn't wait for that one's other founders.
 */
public final class GroupCensus {
  private static final int ASK_TICKS = Ticks.PER_SECOND / 2;

  private final long boot;
  private final MapMachine cachedMap;
  private final PeerTable peers;
  private final Restart restart;
  private final Replicas replicas;
  private int ticks;

  public GroupCensus(
      long boot, MapMachine cachedMap, PeerTable peers, Restart restart, Replicas replicas) {
    this.boot = boot;
    this.cachedMap = cachedMap;
    this.peers = peers;
    this.restart = restart;
    this.replicas = replicas;
  }

  public void tick() {
    ClusterMap.Group controller = cachedMap.group(ClusterMap.CONTROLLER);
    boolean counted = !restart.mayHaveForgotten(Limits.MAX_GROUPS);
    if (counted || controller == null || ticks++ % ASK_TICKS != 0) {
      return;
    }
    answerIfController(boot, this::onCount);
    controller.candidates().stream()
        .filter(member -> member != peers.selfId())
        .forEach(member -> peers.send(member, new PeerMessage.CountGroups(boot)));
  }

  public void onAsk(long from, PeerMessage.CountGroups ask) {
    answerIfController(ask.boot(), count -> peers.send(from, count));
  }

  public void onCount(PeerMessage.GroupCount count) {
    if (count.boot() == boot) {
      restart.onGroupsCounted(count.groups());
    }
  }

  /** A deposed owner may know too few groups, so a round must confirm it. */
  private void answerIfController(long askersBoot, Consumer<PeerMessage.GroupCount> answer) {
    ControllerReplica own = replicas.controller();
    Leadership<?> leadership = own.leadership();
    if (leadership != null && own.serving()) {
      leadership.confirmRead(
          confirmed -> {
            if (confirmed) {
              answer.accept(
                  new PeerMessage.GroupCount(askersBoot, own.records().map().groups().size()));
            }
          });
    }
  }
}
