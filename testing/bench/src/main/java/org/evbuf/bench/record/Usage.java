package org.evbuf.bench.record;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/** What the operating system had counted for a process at one moment. It needs Linux's /proc. */
public record Usage(long epochMs, long cpuMs, long writtenBytes, long peakRssBytes) {
  /** Nothing if the process has ended, or the system doesn't tell. */
  public static Optional<Usage> of(ProcessHandle process) {
    Path proc = Path.of("/proc", Long.toString(process.pid()));
    try {
      long writtenBytes = field(proc.resolve("io"), "write_bytes:");
      long peakRssBytes = 1024 * field(proc.resolve("status"), "VmHWM:");
      return process
          .info()
          .totalCpuDuration()
          .map(
              cpu ->
                  new Usage(
                      System.currentTimeMillis(), cpu.toMillis(), writtenBytes, peakRssBytes));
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
