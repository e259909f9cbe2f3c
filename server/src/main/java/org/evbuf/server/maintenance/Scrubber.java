package org.evbuf.server.maintenance;

import java.util.function.LongSupplier;
import org.evbuf.server.events.FragmentSet;
import org.evbuf.server.replica.Replicas;
import org.evbuf.server.scheduler.Load;
import org.evbuf.server.store.Store;
import org.jspecify.annotations.Nullable;

/**
 * Reads every payload on disk, slowly, so that a damaged one is fetched from a peer before a second
 * copy is lost. Reading is all it does: each read checks its payloads.
 */
public final class Scrubber {
  private static final long PASS_INTERVAL_MS = 30_000;

  /** Slow enough that a full, idle node stays within 2% of a core. */
  private static final int BYTES_PER_MS = 1500;

  /** Finding and checking a tiny fragment costs about as much as this many bytes. */
  private static final int MIN_FRAGMENT_BYTES = 1024;

  /** A node that never has room to spare still takes a step this often. */
  private static final long LONGEST_WAIT_MS = 2000;

  private static final int STEP_BYTES = 512 << 10;

  private final LongSupplier clockMs;
  private final Store store;
  private final Load load;
  private final Replicas replicas;
  private @Nullable PayloadScan scan;
  private long pausedUntilMs;

  public Scrubber(LongSupplier clockMs, Store store, Load load, Replicas replicas) {
    this.load = load;
    this.clockMs = clockMs;
    this.store = store;
    this.replicas = replicas;
  }

  private static long costBytes(FragmentSet batch) {
    return Math.max(batch.bytes(), (long) batch.count() * MIN_FRAGMENT_BYTES);
  }

  public void tick() {
    if (clockMs.getAsLong() < pausedUntilMs) {
      return;
    }
    if (scan == null) {
      scan = new PayloadScan(replicas, store.reader()::gatherFromDisk, position -> true);
      pausedUntilMs = clockMs.getAsLong();
    } else if (scan.done()) {
      scan = null;
      pausedUntilMs = clockMs.getAsLong() + PASS_INTERVAL_MS;
    } else if (store.reader().idle()
        && (load.hasRoomToSpare() || clockMs.getAsLong() >= pausedUntilMs + LONGEST_WAIT_MS)) {
      scan.step(
          PayloadScan.STEP_EVENTS,
          STEP_BYTES,
          (batch, fragments) ->
              pausedUntilMs = clockMs.getAsLong() + costBytes(batch) / BYTES_PER_MS);
    }
  }
}
