package org.evbuf.comparisons;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;

/** What the servers, this process and the disk have spent so far, as Linux counts it. */
record Usage(double serverCpuMs, double clientCpuMs, long deviceBytes, long deviceFlushes) {
  /** USER_HZ is 100 on Linux. */
  private static final double MS_PER_TICK = 10;

  private static final int SECTOR_BYTES = 512;

  /** {@code device} is {@code MAJOR:MINOR}. One that isn't a disk, as for tmpfs, counts nothing. */
  static Usage now(List<String> serverPids, String device) throws IOException {
    double serverCpuMs = 0;
    for (String pid : serverPids) {
      serverCpuMs += cpuMs(pid);
    }
    Path counters = Path.of("/sys/dev/block", device, "stat");
    if (!Files.exists(counters)) {
      return new Usage(serverCpuMs, cpuMs("self"), 0, 0);
    }
    String[] fields = Files.readString(counters).trim().split(" +", -1);
    return new Usage(
        serverCpuMs,
        cpuMs("self"),
        Long.parseLong(fields[6]) * SECTOR_BYTES,
        Long.parseLong(fields[15]));
  }

  Usage since(Usage before) {
    return new Usage(
        serverCpuMs - before.serverCpuMs,
        clientCpuMs - before.clientCpuMs,
        deviceBytes - before.deviceBytes,
        deviceFlushes - before.deviceFlushes);
  }

  private static double cpuMs(String pid) throws IOException {
    try {
      String stat = Files.readString(Path.of("/proc", pid, "stat"));
      String[] fields = stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1);
      return (Long.parseLong(fields[11]) + Long.parseLong(fields[12])) * MS_PER_TICK;
    } catch (NoSuchFileException killed) {
      // So the CPU figure of a run with --fault KILL means nothing.
      return 0;
    }
  }
}
