package org.evbuf.server.core;

import java.util.BitSet;
import org.evbuf.server.store.Segments;
import org.evbuf.server.store.Store;
import org.jspecify.annotations.Nullable;

/** Frees segments that a few survivors pin, by copying those forward: copy, sync, record, free. */
final class Cleaner {
  private final Shared node;
  private final Replicas replicas;
  private final Checkpointer checkpointer;
  private @Nullable NodeSweep sweep;
  private boolean recording;

  Cleaner(Shared node, Replicas replicas, Checkpointer checkpointer) {
    this.node = node;
    this.replicas = replicas;
    this.checkpointer = checkpointer;
  }

  /** Starts a pass if space calls for one. */
  void plan() {
    BitSet slots = sweep != null || recording ? new BitSet() : node.space().slotsToEmpty();
    if (!slots.isEmpty()) {
      node.cachedMap().image().vacate(slots);
      replicas.held().forEach(replica -> replica.machine().image().vacate(slots));
      sweep =
          new NodeSweep(
              replicas, node.store().reader(), position -> slots.get(Segments.slotOf(position)));
    }
  }

  void step() {
    Store store = node.store();
    if (sweep == null || store.backlog() > 0.5) {
      return;
    }
    if (sweep.done() || !node.space().fitsSurvivors(0)) {
      sweep = null;
      recording = true;
      checkpointer.request(() -> recording = false);
      return;
    }
    sweep.step(
        store.sizes().segmentBytes() / 4,
        (survivors, fragments) -> {
          if (node.space().fitsSurvivors(survivors.bytes())) {
            survivors.rewrite(fragments, store);
          }
        });
  }
}
