package org.evbuf.server.core;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;
import org.evbuf.server.store.Extent;
import org.evbuf.server.store.Store;

/** Decides when to checkpoint, and takes the cut: every replica's changes, at one instant. */
final class Checkpointer {
  private static final long INTERVAL_MS = 5000;

  /** Bounds both the pause of a cut and the work of a replay, when fragments are small. */
  private static final int MAX_DIRTY_ITEMS = 4096;

  private final Shared node;
  private final Replicas replicas;
  private final Room room;
  private final ByteBuf scratch = Unpooled.buffer();
  private final List<Runnable> waiting = new ArrayList<>();
  private long lastMs;

  Checkpointer(Shared node, Replicas replicas, Room room) {
    this.node = node;
    this.replicas = replicas;
    this.room = room;
  }

  /** Asks for a checkpoint of the present state, and runs {@code then} once it is durable. */
  void request(Runnable then) {
    waiting.add(then);
  }

  void runIfDue() {
    Store store = node.store();
    if (store.checkpointing()) {
      return;
    }
    int dirtyItems = node.cachedMap().image().dirtyItems();
    boolean awaited = !waiting.isEmpty();
    for (Replica replica : replicas.held()) {
      dirtyItems += replica.machine().image().dirtyItems();
      awaited |= replica.awaitsCheckpoint();
    }
    if (awaited
        || dirtyItems > MAX_DIRTY_ITEMS
        || store.bytesSinceCheckpoint() > store.sizes().checkpointBytes()
        || node.space().wantsCheckpoint()
        || (node.nowMs() - lastMs > INTERVAL_MS && dirtyItems + store.bytesSinceCheckpoint() > 0)) {
      cut();
    }
  }

  private void cut() {
    lastMs = node.nowMs();
    List<Runnable> onDurable = new ArrayList<>();
    List<Manifest.Replica> saved = new ArrayList<>();
    replicas.all().forEach(replica -> saved.add(replica.save(scratch, onDurable)));
    onDurable.addAll(waiting);
    waiting.clear();
    List<Extent> map = node.cachedMap().image().save(node.store(), scratch);
    Manifest manifest = new Manifest(map, node.peers().witnesses.of(replicas.neighbours()), saved);
    node.store()
        .checkpoint(
            node.self(),
            node.map().clusterId(),
            Manifest.CODEC.encode(manifest),
            () -> {
              room.survey();
              onDurable.forEach(Runnable::run);
            });
  }
}
