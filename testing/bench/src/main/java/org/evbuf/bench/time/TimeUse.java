package org.evbuf.bench.time;

import static org.evbuf.bench.record.Usage.Count.CPU_MS;
import static org.evbuf.bench.record.Usage.Count.DECIDING_QUEUED_MS;
import static org.evbuf.bench.record.Usage.Count.DECIDING_SYSTEM_MS;
import static org.evbuf.bench.record.Usage.Count.DECIDING_USER_MS;
import static org.evbuf.bench.record.Usage.Count.DISK_SYSTEM_MS;
import static org.evbuf.bench.record.Usage.Count.DISK_USER_MS;
import static org.evbuf.bench.record.Usage.Count.MACHINE_BUSY_MS;
import static org.evbuf.bench.record.Usage.Count.MACHINE_DISK_BUSY_MS;
import static org.evbuf.bench.record.Usage.Count.MACHINE_IDLE_MS;
import static org.evbuf.bench.record.Usage.Count.MACHINE_IO_WAIT_MS;
import static org.evbuf.bench.record.Usage.Count.MACHINE_SOFTIRQ_MS;
import static org.evbuf.bench.record.Usage.Count.MACHINE_STOLEN_MS;
import static org.evbuf.bench.record.Usage.Count.QUEUED_MS;
import static org.evbuf.bench.record.Usage.Count.SYSTEM_MS;

import org.evbuf.bench.record.Usage;

/** What a machine's time went to. Those up to {@link #IDLE} divide all its cores' time. */
public enum TimeUse {
  /** The user time of a node's deciding thread. */
  DECIDING,
  /** The rest of the process's user time. */
  COMPUTING,
  /** Its system time, which is nearly all for sockets. */
  KERNEL,
  SOFTIRQ,
  /** Such as a tunnel, the benchmark's agent, or other nodes on the same cores. */
  OTHER_PROCESSES,
  /** The time of a node's threads for its data file, and cores that idled while they waited. */
  DISK,
  STOLEN,
  IDLE,
  /** This and the next two are parts of the time that passed. */
  DISK_BUSY,
  DECIDING_RUNS,
  DECIDING_AWAITS_A_CORE,
  /** Added up over evbuf's own threads, so 100 is one thread that always waits. */
  THREADS_AWAIT_A_CORE;

  double percentOf(Usage spent) {
    long coresMs =
        spent.get(MACHINE_BUSY_MS)
            + spent.get(MACHINE_STOLEN_MS)
            + spent.get(MACHINE_IO_WAIT_MS)
            + spent.get(MACHINE_IDLE_MS);
    long wholeMs = compareTo(IDLE) <= 0 ? coresMs : spent.epochMs();
    return 100.0 * Math.max(0, msOf(spent)) / Math.max(1, wholeMs);
  }

  private long msOf(Usage spent) {
    return switch (this) {
      case DECIDING -> spent.get(DECIDING_USER_MS);
      case COMPUTING ->
          spent.get(CPU_MS)
              - spent.get(SYSTEM_MS)
              - spent.get(DECIDING_USER_MS)
              - spent.get(DISK_USER_MS);
      case KERNEL -> spent.get(SYSTEM_MS) - spent.get(DISK_SYSTEM_MS);
      case SOFTIRQ -> spent.get(MACHINE_SOFTIRQ_MS);
      case OTHER_PROCESSES ->
          spent.get(MACHINE_BUSY_MS) - spent.get(CPU_MS) - spent.get(MACHINE_SOFTIRQ_MS);
      case DISK ->
          spent.get(DISK_USER_MS) + spent.get(DISK_SYSTEM_MS) + spent.get(MACHINE_IO_WAIT_MS);
      case STOLEN -> spent.get(MACHINE_STOLEN_MS);
      case IDLE -> spent.get(MACHINE_IDLE_MS);
      case DISK_BUSY -> spent.get(MACHINE_DISK_BUSY_MS);
      case DECIDING_RUNS -> spent.get(DECIDING_USER_MS) + spent.get(DECIDING_SYSTEM_MS);
      case DECIDING_AWAITS_A_CORE -> spent.get(DECIDING_QUEUED_MS);
      case THREADS_AWAIT_A_CORE -> spent.get(QUEUED_MS);
    };
  }
}
