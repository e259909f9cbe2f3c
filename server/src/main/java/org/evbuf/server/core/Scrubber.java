package org.evbuf.server.core;

import org.evbuf.server.store.Store;
import org.jspecify.annotations.Nullable;

/**
 * Reads every payload on disk, slowly, so that a damaged one is fetched from a peer before a second
 * copy is lost. Reading is all it does: each read checks its payloads.
 */
final class Scrubber {
  private static final long PASS_INTERVAL_MS = 30_000;

  /** Per tick, which makes 20 MB/s. */
  private static final int STEP_BYTES = 512 << 10;

  private final Shared node;
  private final Replicas replicas;
  private @Nullable NodeSweep sweep;
  private long nextPassMs;

  Scrubber(Shared node, Replicas replicas) {
    this.node = node;
    this.replicas = replicas;
  }

  void tick() {
    Store store = node.store();
    if (sweep == null && node.nowMs() >= nextPassMs) {
      sweep =
          new NodeSweep(replicas, store.reader(), position -> !store.segments().inMemory(position));
    } else if (sweep != null && sweep.done()) {
      sweep = null;
      nextPassMs = node.nowMs() + PASS_INTERVAL_MS;
    } else if (sweep != null && store.reader().idle() && store.backlog() < 0.1) {
      sweep.step(STEP_BYTES, (batch, fragments) -> {});
    }
  }
}
