package org.evbuf.bench.load;

import java.util.concurrent.atomic.LongAdder;
import org.evbuf.bench.workload.LoadLimitException;

/**
 * Stops a load before its unanswered puts fill the heap. Afterwards is too late: collections then
 * follow each other without end, each frees just enough to prevent an {@link OutOfMemoryError}, and
 * not even a signal's handler gets to run.
 */
public final class HeapLimit {
  /** The system property that says how many MiB may be alive, if not the whole heap. */
  public static final String ROOM_MIB = "evbuf.bench.room.mib";

  /** The objects of a put that waits, besides its value. */
  public static final int BYTES_PER_PUT = 200;

  private static final int BYTES_PER_CLAIM_RECORD = 128;

  private final LongAdder heldBytes = new LongAdder();
  private volatile long mostBytes;

  /** Call once the load is set up. It collects garbage, to learn what that has taken. */
  void measureRoom(long claimRecords) {
    Runtime runtime = Runtime.getRuntime();
    runtime.gc();
    long roomBytes = Long.getLong(ROOM_MIB, runtime.maxMemory() >> 20) << 20;
    long takenBytes = runtime.totalMemory() - runtime.freeMemory();
    mostBytes = (roomBytes - takenBytes - claimRecords * BYTES_PER_CLAIM_RECORD) * 3 / 4;
  }

  void sent(int valueBytes) {
    heldBytes.add(valueBytes + BYTES_PER_PUT);
  }

  void answered(int valueBytes) {
    heldBytes.add(-valueBytes - BYTES_PER_PUT);
  }

  void check() {
    if (heldBytes.sum() > mostBytes) {
      throw new LoadLimitException(
          "its records and unanswered puts fill its heap of %,d MiB. Lower the rate, or raise -Xmx in EVBUF_JAVA_OPTS"
              .formatted(Runtime.getRuntime().maxMemory() >> 20));
    }
  }
}
