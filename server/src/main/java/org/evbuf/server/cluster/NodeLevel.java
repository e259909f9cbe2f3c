package org.evbuf.server.cluster;

import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.wire.Release;
import org.evbuf.server.controller.MapMachine;
import org.evbuf.server.maintenance.Checkpointer;
import org.evbuf.server.store.LogWriter;
import org.evbuf.server.store.Store;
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

  /**
   * Goes over to a level that the map or a peer has, and says whether it has. A node that missed
   * the order to mark its file does that first, and must take nothing of that level until then.
   */
  public boolean reach(int level) {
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
