package org.evbuf.bench.record;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.ToLongFunction;

/** What the operating system had counted for a process at one moment. It needs Linux's /proc. */
public record Usage(
    long epochMs, long cpuMs, long writtenBytes, long peakRssBytes, Machine machine) {
  /** The unit of /proc/stat on every architecture that Java runs on. */
  private static final int TICK_MS = 10;

  /**
   * The counts of the process's whole machine.
   *
   * @param stolenMs processor time that a virtual machine wanted, and its host gave to others
   * @param packets of TCP, in and out
   */
  public record Machine(long busyMs, long stolenMs, long packets, long resentPackets) {
    static Machine read() throws IOException {
      long[] ticks =
          Arrays.stream(Files.readAllLines(Path.of("/proc/stat")).get(0).split(" +"))
              .skip(1)
              .mapToLong(Long::parseLong)
              .toArray();
      List<List<String>> tcp =
          Files.readAllLines(Path.of("/proc/net/snmp")).stream()
              .filter(line -> line.startsWith("Tcp:"))
              .map(line -> List.of(line.split(" ")))
              .toList();
      ToLongFunction<String> count =
          name -> Long.parseLong(tcp.get(1).get(tcp.get(0).indexOf(name)));
      // The columns are user, nice, system, idle, iowait, irq, softirq and steal.
      return new Machine(
          TICK_MS * (ticks[0] + ticks[1] + ticks[2] + ticks[5] + ticks[6]),
          TICK_MS * ticks[7],
          count.applyAsLong("InSegs") + count.applyAsLong("OutSegs"),
          count.applyAsLong("RetransSegs"));
    }
  }

  /** That of a process that starts now. */
  public static Usage atStart() throws IOException {
    return new Usage(System.currentTimeMillis(), 0, 0, 0, Machine.read());
  }

  /**
   * What was spent since an earlier sample, in {@code epochMs} milliseconds. The peak is this
   * one's.
   */
  public Usage since(Usage from) {
    return new Usage(
        epochMs - from.epochMs,
        cpuMs - from.cpuMs,
        writtenBytes - from.writtenBytes,
        peakRssBytes,
        new Machine(
            machine.busyMs - from.machine.busyMs,
            machine.stolenMs - from.machine.stolenMs,
            machine.packets - from.machine.packets,
            machine.resentPackets - from.machine.resentPackets));
  }

  /** Counts as stolen what a {@code steal} fault has taken, which the machine counted as busy. */
  public Usage plusStolen(long ms) {
    return new Usage(
        epochMs,
        cpuMs,
        writtenBytes,
        peakRssBytes,
        new Machine(
            machine.busyMs - ms, machine.stolenMs + ms, machine.packets, machine.resentPackets));
  }

  /** Nothing if the process has ended, or the system doesn't tell. */
  public static Optional<Usage> of(ProcessHandle process) {
    Path proc = Path.of("/proc", Long.toString(process.pid()));
    try {
      long writtenBytes = field(proc.resolve("io"), "write_bytes:");
      long peakRssBytes = 1024 * field(proc.resolve("status"), "VmHWM:");
      Machine machine = Machine.read();
      return process
          .info()
          .totalCpuDuration()
          .map(
              cpu ->
                  new Usage(
                      System.currentTimeMillis(),
                      cpu.toMillis(),
                      writtenBytes,
                      peakRssBytes,
                      machine));
    } catch (IOException e) {
      return Optional.empty();
    }
  }

  private static long field(Path file, String name) throws IOException {
    for (String line : Files.readAllLines(file)) {
      if (line.startsWith(name)) {
        return Long.parseLong(line.replaceAll("\\D", ""));
      }
    }
    throw new IOException(file + " has no " + name);
  }
}
