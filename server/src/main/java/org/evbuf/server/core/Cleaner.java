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
   * A pass walks the whole index, so the rest between looks grows with the index, which keeps
   * passes to a few percent of the loop.
   */
  private static final int EVENTS_PER_MS_OF_REST = 200;

  /** How far a turn walks while puts don't depend on it: a fraction of a millisecond. */
  private static final int UNHURRIED_STEP_EVENTS = 256;

  private static final int HURRIED_STEP_EVENTS = 4096;

  private final Shared node;
  private final Replicas replicas;
  private final Checkpointer checkpointer;

  /** A group that can't commit may have an entry waiting in every segment of the log. */
  private final Deque<StoredEntry> unapplied = new ArrayDeque<>();

  private boolean readingEntry;
  private @Nullable NodeSweep sweep;
  private boolean recording;
  private long restUntilMs;
  private BitSet sparseAtLastLook = new BitSet();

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
    BitSet sparseBefore = sparseAtLastLook;
    sparseAtLastLook = (BitSet) slots.clone();
    if (!node.space().scarce()) {
      // The front of a draining backlog is always sparse, and soon empties itself.
      slots.and(sparseBefore);
    }
    rest();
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
    if (sweep == null || readingEntry || !Priority.COMPACTION.admitted(node)) {
      return;
    }
    if (!unapplied.isEmpty()) {
      copyForward(unapplied.remove(), store);
      return;
    }
    if (sweep.done() || !node.space().fitsSurvivors(0)) {
      sweep = null;
      recording = true;
      rest();
      checkpointer.request(() -> recording = false);
      return;
    }
    sweep.step(
        node.space().scarce() ? HURRIED_STEP_EVENTS : UNHURRIED_STEP_EVENTS,
        store.sizes().segmentBytes() / 4,
        (survivors, fragments) -> {
          if (node.space().admitSurvivors(survivors.bytes(), survivors.indexBytes())) {
            survivors.rewrite(fragments, store);
          }
        });
  }

  private void rest() {
    long heldEvents = 0;
    for (Replica replica : replicas.ofEvents()) {
      heldEvents += replica.events().queries().heldEvents();
    }
    restUntilMs = node.nowMs() + heldEvents / EVENTS_PER_MS_OF_REST;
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
