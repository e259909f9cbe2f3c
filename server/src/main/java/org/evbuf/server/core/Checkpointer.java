package org.evbuf.server.core;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Supplier;
import org.evbuf.server.store.Image;
import org.evbuf.server.store.Store;
import org.jspecify.annotations.Nullable;

/**
 * Decides when to checkpoint, and takes the cut: every replica's state, at one instant. What had
 * changed by then is written afterwards, a slice for each round of the disk.
 */
final class Checkpointer {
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
      Deque<Image.Save> saves,
      Supplier<byte[]> manifest,
      List<Runnable> onDurable) {}

  private final Shared node;
  private final Replicas replicas;
  private final Room room;
  private final List<Runnable> waiting = new ArrayList<>();
  private @Nullable Begun begun;
  private boolean awaitsDisk;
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
    if (!node.store().checkpointing() && due()) {
      begun = cut();
    }
    if (begun != null && !awaitsDisk) {
      writeSlice(begun);
    }
  }

  private boolean due() {
    boolean awaited = !waiting.isEmpty();
    for (Replica replica : replicas.held()) {
      awaited |= replica.awaitsCheckpoint();
    }
    long logBytes = node.store().bytesSinceCheckpoint();
    long usualBytes = node.store().sizes().checkpointBytes();
    long worthwhileBytes = LOG_BYTES_PER_SAVED_BYTE * node.space().dirtyBytes();
    return awaited
        || logBytes > Math.max(usualBytes, Math.min(worthwhileBytes, MAX_STRETCH * usualBytes))
        || node.space().wantsCheckpoint()
        || (node.nowMs() - lastMs > INTERVAL_MS && (logBytes > 0 || anyDirty()));
  }

  private boolean anyDirty() {
    boolean dirty = node.cachedMap().image().dirty();
    for (Replica replica : replicas.held()) {
      dirty |= replica.machine().image().dirty();
    }
    return dirty;
  }

  private Begun cut() {
    lastMs = node.nowMs();
    Store store = node.store();
    List<Runnable> onDurable = new ArrayList<>();
    Deque<Image.Save> saves = new ArrayDeque<>();
    List<Supplier<Manifest.Replica>> saved = new ArrayList<>();
    List<Manifest.Fork> forks = new ArrayList<>();
    for (Replica replica : replicas.all()) {
      replica
          .raft
          .log()
          .forks()
          .list()
          .forEach(fork -> forks.add(new Manifest.Fork(replica.group, fork)));
      saves.add(replica.machine().image().cut(store));
      saved.add(replica.save(saves.getLast(), onDurable));
    }
    onDurable.addAll(waiting);
    waiting.clear();
    Image.Save map = node.cachedMap().image().cut(store);
    saves.add(map);
    List<Witnesses.Mark> marks = node.peers().witnesses.of(replicas.neighbours());
    return new Begun(
        store.cut(node.self(), node.map().clusterId()),
        saves,
        () ->
            new Manifest(map.extents(), marks, saved.stream().map(Supplier::get).toList())
                .encodeWith(forks),
        onDurable);
  }

  private void writeSlice(Begun checkpoint) {
    Store store = node.store();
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
    store.checkpoint(
        checkpoint.cut,
        checkpoint.manifest.get(),
        () -> {
          room.survey();
          checkpoint.onDurable.forEach(Runnable::run);
        });
  }
}
