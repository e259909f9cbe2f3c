package org.evbuf.server.cluster;

import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.wire.Release;
import org.evbuf.server.controller.MapMachine;
import org.evbuf.server.maintenance.Checkpointer;
import org.evbuf.server.peer.Packet;
import org.evbuf.server.store.LogWriter;
import org.evbuf.server.store.Store;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Raises {@linkplain LogWriter#level the level at which a node writes}, as its cluster's rises. The
 * file is marked for a level before anything of that level is stored, so that an older release
 * refuses the file, and never takes it for damaged.
 */
public final class NodeLevel {
  private static final Logger LOG = LoggerFactory.getLogger(NodeLevel.class);

  private final Store store;
  private final MapMachine cachedMap;
  private final Checkpointer checkpointer;

  /** The level that the file is being marked for, and the one for which that is durable. */
  private int marking;

  private int marked;
  private Packet.@Nullable Sender lastTurnedAway;

  /** The node must not speak before the checkpoint of its start is durable. */
  public NodeLevel(Store store, MapMachine cachedMap, Checkpointer checkpointer) {
    this.store = store;
    this.cachedMap = cachedMap;
    this.checkpointer = checkpointer;
    marked = store.log().level();
    marking = marked;
  }

  public int diskLevel() {
    return marked;
  }

  public void tick() {
    ClusterMap map = cachedMap.map();
    mark(map.nextLevel());
    reach(map.level());
  }

  /** Whether the node may take the packet. Only a member of its cluster can raise its level. */
  public boolean admits(Packet packet) {
    if (packet.level() <= store.log().level()) {
      return true;
    } else if (isFromMember(packet)) {
      return reach(packet.level());
    } else if (!packet.from().equals(lastTurnedAway)) {
      lastTurnedAway = packet.from();
      LOG.warn(
          "Ignoring {}, which is no member and writes level {}. This node runs {}, and writes {}",
          packet.from().address(),
          packet.level(),
          Release.OWN,
          store.log().level());
    }
    return false;
  }

  /** A node that has yet to join goes by any that has. */
  private boolean isFromMember(Packet packet) {
    ClusterMap map = cachedMap.map();
    return map.clusterId() == 0
        ? packet.clusterId() != 0
        : packet.clusterId() == map.clusterId()
            && map.node(packet.from().id()).filter(node -> !node.retired()).isPresent();
  }

  /**
   * Goes over to a level that the map or a member has, and says whether it has. A node that missed
   * the order to mark its file does that first, and must take nothing of that level until then.
   */
  private boolean reach(int level) {
    if (level > marked) {
      mark(level);
      return false;
    }
    if (level > store.log().level()) {
      LOG.info("This node now writes level {}", level);
      store.log().raiseLevel(level);
    }
    return true;
  }

  private void mark(int level) {
    if (level <= marking) {
      return;
    }
    marking = level;
    if (Release.OWN.speaks(level)) {
      store.markForLevel(level);
      checkpointer.request(() -> marked = level);
    } else {
      LOG.error("The cluster goes over to level {}. Upgrade this node from {}", level, Release.OWN);
    }
  }
}
