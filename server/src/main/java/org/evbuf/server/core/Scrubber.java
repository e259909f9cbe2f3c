package org.evbuf.server.core;

import org.evbuf.server.events.FragmentSet;
import org.evbuf.server.store.Store;
import org.jspecify.annotations.Nullable;

/**
 * Reads every payload on disk, slowly, so that a damaged one is fetched from a peer before a second
 * copy is lost. Reading is all it does: each read checks its payloads.
 */
final class Scrubber {
  private static final long PASS_INTERVAL_MS = 30_000;

  /** Slow enough that a full node at rest stays within 2% of a core. */
  private static final int BYTES_PER_MS = 1500;

  /** Finding and checking a tiny fragment costs about as much as this many bytes. */
  private static final int MIN_FRAGMENT_BYTES = 1024;

  private static final int STEP_EVENTS = 256;
  private static final int STEP_BYTES = 512 << 10;

  private final Shared node;
  private final Replicas replicas;
  private @Nullable NodeSweep sweep;
  private long restUntilMs;

  Scrubber(Shared node, Replicas replicas) {
    this.node = node;
    this.replicas = replicas;
  }

  private static long costBytes(FragmentSet batch) {
    return Math.max(batch.bytes(), (long) batch.count() * MIN_FRAGMENT_BYTES);
  }

  void tick() {
    if (node.nowMs() < restUntilMs) {
      return;
    }
    Store store = node.store();
    if (sweep == null) {
      sweep =
          new NodeSweep(replicas, store.reader(), position -> !store.segments().inMemory(position));
    } else if (sweep.done()) {
      sweep = null;
      restUntilMs = node.nowMs() + PASS_INTERVAL_MS;
    } else if (store.reader().idle() && Priority.SCRUB.admitted(node)) {
      sweep.step(
          STEP_EVENTS,
          STEP_BYTES,
          (batch, fragments) -> restUntilMs = node.nowMs() + costBytes(batch) / BYTES_PER_MS);
    }
  }
}
