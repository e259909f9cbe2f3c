package org.evbuf.server.maintenance;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.function.LongSupplier;
import org.evbuf.server.controller.MapMachine;
import org.evbuf.server.replica.EventReplica;
import org.evbuf.server.replica.Replica;
import org.evbuf.server.replica.Replicas;
import org.evbuf.server.replica.StoredEntry;
import org.evbuf.server.store.Segments;
import org.evbuf.server.store.Space;
import org.evbuf.server.store.Store;
import org.jspecify.annotations.Nullable;

/**
 * Frees segments in which little is still live, by copying that forward: copy, sync, record, free.
 */
public final class Compactor {
  /**
   * A pass walks the whole index, so the pause between passes grows with the index. That keeps them
   * to a few percent of the loop's time.
   */
  private static final int EVENTS_PER_MS_OF_PAUSE = 200;

  private static final int SCARCE_STEP_EVENTS = 4096;

  private final LongSupplier clockMs;
  private final Store store;
  private final Space space;
  private final MapMachine cachedMap;
  private final Replicas replicas;
  private final Checkpointer checkpointer;

  /** A group that can't commit may have an entry waiting in every segment of the log. */
  private final Deque<StoredEntry> unapplied = new ArrayDeque<>();

  private boolean readingEntry;
  private @Nullable PayloadScan scan;
  private boolean recording;
  private long pausedUntilMs;
  private BitSet sparseAtLastPlan = new BitSet();

  public Compactor(
      LongSupplier clockMs,
      Store store,
      Space space,
      MapMachine cachedMap,
      Replicas replicas,
      Checkpointer checkpointer) {
    this.clockMs = clockMs;
    this.store = store;
    this.space = space;
    this.cachedMap = cachedMap;
    this.replicas = replicas;
    this.checkpointer = checkpointer;
  }

  /** Starts a pass if space calls for one. See {@link Space#slotsToEmpty} for {@code resting}. */
  public void plan(boolean resting) {
    if (scan != null || recording || (clockMs.getAsLong() < pausedUntilMs && !space.scarce())) {
      return;
    }
    BitSet slots = space.slotsToEmpty(resting);
    BitSet sparseBefore = sparseAtLastPlan;
    sparseAtLastPlan = (BitSet) slots.clone();
    if (!space.scarce()) {
      // The front of a draining backlog is always sparse, and soon empties itself.
      slots.and(sparseBefore);
    }
    pause();
    if (!slots.isEmpty()) {
      cachedMap.snapshot().vacate(slots);
      for (Replica replica : replicas.withState()) {
        replica.machine().snapshot().vacate(slots);
        unapplied.addAll(replica.unapplied());
      }
      replicas.dropped.all().forEach(entry -> unapplied.add(entry.stored));
      unapplied.removeIf(entry -> !slots.get(Segments.slotOf(entry.position)));
      scan =
          new PayloadScan(
              replicas, store.reader(), position -> slots.get(Segments.slotOf(position)));
    }
  }

  public void step() {
    if (scan == null || readingEntry || !store.takesOwnWrites()) {
      return;
    }
    for (StoredEntry entry = unapplied.poll(); entry != null; entry = unapplied.poll()) {
      if (entry.retained()) {
        copyForward(entry);
        return;
      }
    }
    if (scan.done() || !space.fitsSurvivors(1)) {
      scan = null;
      recording = true;
      pause();
      checkpointer.request(() -> recording = false);
      return;
    }
    scan.step(
        space.scarce() ? SCARCE_STEP_EVENTS : PayloadScan.STEP_EVENTS,
        store.sizes().segmentBytes() / 4,
        (survivors, fragments) -> {
          if (space.fitsSurvivors(survivors.bytes())) {
            survivors.rewrite(fragments, store);
          }
        });
  }

  private void pause() {
    long heldEvents = 0;
    for (EventReplica replica : replicas.ofEvents()) {
      heldEvents += replica.queries().heldEvents();
    }
    pausedUntilMs = clockMs.getAsLong() + heldEvents / EVENTS_PER_MS_OF_PAUSE;
  }

  private void copyForward(StoredEntry entry) {
    readingEntry = true;
    store
        .reader()
        .gather(
            LongArrayList.of(entry.position),
            IntArrayList.of(entry.bytes()),
            (bytes, fromDisk) -> {
              readingEntry = false;
              replicas.dropped.giveUpIfDamaged(entry, bytes);
              if (space.fitsSurvivors(entry.bytes())) {
                entry.copyForward(bytes, store);
              }
            });
  }
}
