package org.evbuf.bench.record;

import java.util.Arrays;

/**
 * What the operating system had counted for a process at one moment.
 *
 * @param counts by {@link Count}
 * @param unreadBytes in its sockets, if it is a node
 * @param probeUs the processor time that a fixed piece of work took on its machine just then
 */
public record Usage(
    long epochMs, long[] counts, long peakRssBytes, long unreadBytes, long probeUs) {
  /** Each only grows. Those of the machine are of the cores that the process may use. */
  public enum Count {
    CPU_MS,
    SYSTEM_MS,
    /** What reached a device. */
    WRITTEN_BYTES,
    /** Of the one thread of a node that decides everything. */
    DECIDING_USER_MS,
    DECIDING_SYSTEM_MS,
    /** It could have run, and waited for a core. */
    DECIDING_QUEUED_MS,
    /** Likewise, added up over all of evbuf's own threads. */
    QUEUED_MS,
    /** Of the threads that write and read a node's data file. */
    DISK_USER_MS,
    DISK_SYSTEM_MS,
    /** What they wrote to it, also if it is in memory. */
    STORED_BYTES,
    /** What the client library's threads wrote to sockets. */
    SENT_BYTES,
    MACHINE_BUSY_MS,
    /** Part of the busy time. */
    MACHINE_SOFTIRQ_MS,
    /** Processor time that a virtual machine wanted, and its host gave to others. */
    MACHINE_STOLEN_MS,
    MACHINE_IO_WAIT_MS,
    MACHINE_IDLE_MS,
    /** How long each of its disks had a request under way, added up. */
    MACHINE_DISK_BUSY_MS,
    /** Of TCP, in and out. */
    MACHINE_PACKETS,
    MACHINE_RESENT_PACKETS,
    /** How often one of evbuf's own threads went to sleep. */
    WAKE_UPS
  }

  public long get(Count count) {
    // Older records lack the last counts.
    return count.ordinal() < counts.length ? counts[count.ordinal()] : 0;
  }

  /** Of what {@link #since} gives. For a time, that is a number of cores. */
  public double perMs(Count count) {
    return (double) get(count) / epochMs;
  }

  /**
   * What was spent since an earlier sample, in {@code epochMs} milliseconds. The levels are this
   * one's.
   */
  public Usage since(Usage from) {
    long[] spent = new long[counts.length];
    // A thread that ends takes its counts with it.
    Arrays.setAll(spent, count -> Math.max(0, counts[count] - from.counts[count]));
    return new Usage(epochMs - from.epochMs, spent, peakRssBytes, unreadBytes, probeUs);
  }

  /** Counts as stolen what a {@code steal} fault has taken, which the machine counted as busy. */
  public Usage plusStolen(long ms) {
    long[] moved = counts.clone();
    moved[Count.MACHINE_BUSY_MS.ordinal()] -= ms;
    moved[Count.MACHINE_STOLEN_MS.ordinal()] += ms;
    return new Usage(epochMs, moved, peakRssBytes, unreadBytes, probeUs);
  }
}
