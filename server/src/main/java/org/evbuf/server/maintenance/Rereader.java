package org.evbuf.server.maintenance;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.LongSupplier;
import org.evbuf.server.events.DamagedCopies;
import org.evbuf.server.replica.EventReplica;
import org.evbuf.server.replica.Replicas;
import org.evbuf.server.store.Space;
import org.evbuf.server.store.Store;

/**
 * Reads the {@link DamagedCopies} again and again, for as long as no peer has replaced them. So
 * they serve as soon as the disk's error has passed.
 */
public final class Rereader {
  /** Between rounds of the groups. Well within the deadline of a read that waits. */
  private static final long PAUSE_MS = 250;

  /** A bad sector may take seconds to fail, and must not keep the disk from other work. */
  private static final int PAUSE_MS_PER_FAILING_MS = 4;

  /** Each block that fails is tried many times, so steps are small until one reads right. */
  private static final int PROBE_BYTES = 64 << 10;

  private final LongSupplier clockMs;
  private final Store store;
  private final Space space;
  private final Replicas replicas;
  private final Deque<DamagedCopies> round = new ArrayDeque<>();
  private boolean reading;
  private boolean restoring;
  private long pausedUntilMs;
  private long nextRoundMs;

  public Rereader(LongSupplier clockMs, Store store, Space space, Replicas replicas) {
    this.clockMs = clockMs;
    this.store = store;
    this.space = space;
    this.replicas = replicas;
  }

  public void tick() {
    long nowMs = clockMs.getAsLong();
    if (reading || nowMs < pausedUntilMs) {
      return;
    }
    if (round.isEmpty() && nowMs >= nextRoundMs) {
      nextRoundMs = nowMs + PAUSE_MS;
      for (EventReplica replica : replicas.ofEvents()) {
        round.add(replica.payloads().damagedCopies());
      }
    }
    round.removeIf(copies -> copies.bytes() == 0);
    if (!round.isEmpty() && !store.reader().congested()) {
      reread(round.remove(), nowMs);
    }
  }

  private void reread(DamagedCopies copies, long startMs) {
    DamagedCopies.Batch batch = copies.next(restoring ? store.sizes().batchBytes() : PROBE_BYTES);
    reading = true;
    batch.read(
        store.reader()::reread,
        (values, fromDisk) -> {
          reading = false;
          boolean fits = space.fitsCopies(copies.bytes(), true) && store.takesOwnWrites();
          long nowMs = clockMs.getAsLong();
          restoring = batch.restore(values, fits ? store : null) > 0;
          if (restoring) {
            round.add(copies);
          } else {
            pausedUntilMs = nowMs + PAUSE_MS_PER_FAILING_MS * (nowMs - startMs);
          }
        });
  }
}
