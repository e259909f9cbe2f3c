package org.evbuf.server.maintenance;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.evbuf.server.capacity.CapacityMonitor;
import org.evbuf.server.controller.MapMachine;
import org.evbuf.server.peer.PeerTable;
import org.evbuf.server.peer.RollbackDetector;
import org.evbuf.server.replica.Manifest;
import org.evbuf.server.replica.Replica;
import org.evbuf.server.replica.Replicas;
import org.evbuf.server.store.IncrementalSnapshot;
import org.evbuf.server.store.Space;
import org.evbuf.server.store.Store;
import org.jspecify.annotations.Nullable;

/**
 * Decides when to checkpoint, and takes the cut: every replica's state, at one instant. What had
 * changed by then is written afterwards, a slice for each round of the disk.
 */
public final class Checkpointer {
  /** Also bounds the work of a replay when fragments are small. */
  private static final long INTERVAL_MS = 5000;

  /**
   * Half-built events are saved again by every checkpoint. When they are many, the log grows to
   * this many times a checkpoint's size first, up to {@link #MAX_STRETCH} times its usual length.
   */
  private static final int LOG_BYTES_PER_SAVED_BYTE = 32;

  private static final int MAX_STRETCH = 4;

  private record Begun(
      Store.Cut cut,
      Deque<IncrementalSnapshot.Save> saves,
      Supplier<byte[]> manifest,
      List<Runnable> onDurable) {}

  private final LongSupplier clockMs;
  private final Store store;
  private final Space space;
  private final MapMachine cachedMap;
  private final PeerTable peers;
  private final RollbackDetector rollbackDetector;
  private final Replicas replicas;
  private final CapacityMonitor capacity;
  private final List<Runnable> waiting = new ArrayList<>();
  private @Nullable Begun begun;
  private boolean awaitsDisk;
  private long lastMs;

  public Checkpointer(
      LongSupplier clockMs,
      Store store,
      Space space,
      MapMachine cachedMap,
      PeerTable peers,
      RollbackDetector rollbackDetector,
      Replicas replicas,
      CapacityMonitor capacity) {
    this.clockMs = clockMs;
    this.store = store;
    this.space = space;
    this.cachedMap = cachedMap;
    this.peers = peers;
    this.rollbackDetector = rollbackDetector;
    this.replicas = replicas;
    this.capacity = capacity;
  }

  /** Asks for a checkpoint of the present state, and runs {@code then} once it is durable. */
  public void request(Runnable then) {
    waiting.add(then);
  }

  public void runIfDue() {
    if (!store.checkpointing() && due()) {
      begun = cut();
    }
    if (begun != null && !awaitsDisk) {
      writeSlice(begun);
    }
  }

  private boolean due() {
    boolean awaited = !waiting.isEmpty();
    for (Replica replica : replicas.withState()) {
      awaited |= replica.awaitsCheckpoint();
    }
    long logBytes = store.bytesSinceCheckpoint();
    long usualBytes = store.sizes().checkpointBytes();
    long worthwhileBytes = LOG_BYTES_PER_SAVED_BYTE * space.dirtyBytes();
    return awaited
        || logBytes > Math.max(usualBytes, Math.min(worthwhileBytes, MAX_STRETCH * usualBytes))
        || space.wantsCheckpoint()
        || (clockMs.getAsLong() - lastMs > INTERVAL_MS && (logBytes > 0 || anyDirty()));
  }

  private boolean anyDirty() {
    boolean dirty = cachedMap.snapshot().dirty() || replicas.dropped.dirty();
    for (Replica replica : replicas.withState()) {
      dirty |= replica.machine().snapshot().dirty();
    }
    return dirty;
  }

  private Begun cut() {
    lastMs = clockMs.getAsLong();
    capacity.survey();
    if (space.planCheckpoint()) {
      cachedMap.snapshot().vacateAll();
      replicas.all().forEach(replica -> replica.machine().snapshot().vacateAll());
    }
    List<Runnable> onDurable = new ArrayList<>();
    Deque<IncrementalSnapshot.Save> saves = new ArrayDeque<>();
    List<Supplier<Manifest.Replica>> saved = new ArrayList<>();
    for (Replica replica : replicas.all()) {
      saves.add(replica.machine().snapshot().cut(store));
      saved.add(replica.save(saves.getLast(), onDurable));
    }
    onDurable.addAll(waiting);
    waiting.clear();
    IncrementalSnapshot.Save map = cachedMap.snapshot().cut(store);
    saves.add(map);
    List<RollbackDetector.PeerSequence> sequences = rollbackDetector.of(replicas.neighbours());
    Manifest.Dropped dropped = replicas.dropped.save();
    return new Begun(
        store.cut(peers.selfId(), cachedMap.map().clusterId()),
        saves,
        () ->
            new Manifest(
                    map.extents(), sequences, saved.stream().map(Supplier::get).toList(), dropped)
                .encode(store.log().level()),
        onDurable);
  }

  private void writeSlice(Begun checkpoint) {
    for (long bytes = store.sliceBytes(); bytes > 0 && !checkpoint.saves.isEmpty(); ) {
      bytes -= checkpoint.saves.element().write(bytes);
      if (checkpoint.saves.element().done()) {
        checkpoint.saves.remove();
      }
    }
    if (!checkpoint.saves.isEmpty()) {
      awaitsDisk = true;
      store.afterKept(() -> awaitsDisk = false);
      return;
    }
    begun = null;
    space.onCheckpointWritten();
    store.checkpoint(
        checkpoint.cut,
        checkpoint.manifest.get(),
        () -> {
          space.onCheckpointDurable();
          capacity.survey();
          checkpoint.onDurable.forEach(Runnable::run);
        });
  }
}
