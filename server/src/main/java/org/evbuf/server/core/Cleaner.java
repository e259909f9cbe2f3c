package org.evbuf.server.core;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import org.evbuf.server.store.Segments;
import org.evbuf.server.store.Store;
import org.jspecify.annotations.Nullable;

/** Frees segments that a few survivors pin, by copying those forward: copy, sync, record, free. */
final class Cleaner {
  /**
   * A pass walks the whole index, and a backlog that drains always has sparse segments at its
   * front. So the rest between passes grows with the index, which keeps them to a few percent of
   * the loop.
   */
  private static final int EVENTS_PER_MS_OF_REST = 100;

  private final Shared node;
  private final Replicas replicas;
  private final Checkpointer checkpointer;

  /** A group that can't commit may have an entry waiting in every segment of the log. */
  private final Deque<StoredEntry> unapplied = new ArrayDeque<>();

  private boolean readingEntry;
  private @Nullable NodeSweep sweep;
  private boolean recording;
  private long restUntilMs;

  Cleaner(Shared node, Replicas replicas, Checkpointer checkpointer) {
    this.node = node;
    this.replicas = replicas;
    this.checkpointer = checkpointer;
  }

  /** Starts a pass if space calls for one. */
  void plan() {
    if (sweep != null || recording || (node.nowMs() < restUntilMs && !node.space().scarce())) {
      return;
    }
    BitSet slots = node.space().slotsToEmpty();
    if (!slots.isEmpty()) {
      node.cachedMap().image().vacate(slots);
      for (Replica replica : replicas.held()) {
        replica.machine().image().vacate(slots);
        replica.unapplied().stream()
            .filter(entry -> slots.get(Segments.slotOf(entry.position)))
            .forEach(unapplied::add);
      }
      sweep =
          new NodeSweep(
              replicas, node.store().reader(), position -> slots.get(Segments.slotOf(position)));
    }
  }

  void step() {
    Store store = node.store();
    if (sweep == null || readingEntry || store.backlog() > 0.5) {
      return;
    }
    if (!unapplied.isEmpty()) {
      copyForward(unapplied.remove(), store);
      return;
    }
    if (sweep.done() || !node.space().fitsSurvivors(0)) {
      sweep = null;
      recording = true;
      restUntilMs = node.nowMs() + heldEvents() / EVENTS_PER_MS_OF_REST;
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

  private long heldEvents() {
    return replicas.ofEvents().stream()
        .mapToLong(replica -> replica.events().queries().heldEvents())
        .sum();
  }

  private void copyForward(StoredEntry entry, Store store) {
    readingEntry = true;
    store
        .reader()
        .gather(
            LongArrayList.of(entry.position),
            IntArrayList.of(entry.bytes()),
            (bytes, fromDisk) -> {
              readingEntry = false;
              if (node.space().fitsSurvivors(entry.bytes())) {
                entry.copyForward(bytes, store);
              }
            });
  }
}
