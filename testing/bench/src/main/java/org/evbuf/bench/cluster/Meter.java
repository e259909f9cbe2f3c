package org.evbuf.bench.cluster;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.zip.Deflater;
import org.evbuf.bench.record.Usage;
import org.evbuf.bench.record.Usage.Count;

/** Takes one sample of a process from outside, out of Linux's /proc. */
public final class Meter {
  /** The unit of /proc/stat on every architecture that Java runs on. */
  private static final int TICK_MS = 10;

  /** Threads are told apart by their names. A node's first loop is the one that decides. */
  private static final Pattern DECIDING = Pattern.compile("evbuf-node-\\d+-1");

  private static final Pattern DISK = Pattern.compile("evbuf-(write|read)-.*");
  private static final String CLIENT = "evbuf-client";

  private static final byte[] PROBE =
      "Seen from outside, all cores look alike. ".repeat(400).getBytes(StandardCharsets.US_ASCII);

  private final long[] counts = new long[Count.values().length];

  /** What a process and a thread both have. */
  private record Stat(String name, long userMs, long systemMs) {
    static Stat of(Path task) throws IOException {
      String line = read(task.resolve("stat"));
      int nameEnd = line.lastIndexOf(')');
      String[] fields = line.substring(nameEnd + 2).split(" ", -1);
      return new Stat(
          line.substring(line.indexOf('(') + 1, nameEnd),
          TICK_MS * Long.parseLong(fields[11]),
          TICK_MS * Long.parseLong(fields[12]));
    }
  }

  private Meter() {}

  /** That of a process that starts now, on these cores. */
  static Usage atStart(Cores cores) throws IOException {
    Meter meter = new Meter();
    meter.addMachine(cores);
    return new Usage(System.currentTimeMillis(), meter.counts, 0, 0, probeUs());
  }

  /** Nothing if the process has ended, or the system doesn't tell. */
  public static Optional<Usage> sample(ProcessHandle process, SocketTable sockets) {
    Path folder = Path.of("/proc", Long.toString(process.pid()));
    Meter meter = new Meter();
    try {
      long epochMs = System.currentTimeMillis();
      meter.addMachine(Cores.allowedTo(folder));
      meter.addProcess(folder);
      long peakRssBytes = 1024 * field(folder.resolve("status"), "VmHWM:");
      Usage usage =
          new Usage(epochMs, meter.counts, peakRssBytes, sockets.unreadBytesOf(folder), probeUs());
      return Optional.of(usage).filter(unused -> process.isAlive());
    } catch (IOException | DirectoryIteratorException e) {
      return Optional.empty();
    }
  }

  private void addProcess(Path folder) throws IOException {
    Stat stat = Stat.of(folder);
    add(Count.CPU_MS, stat.userMs + stat.systemMs);
    add(Count.SYSTEM_MS, stat.systemMs);
    add(Count.WRITTEN_BYTES, field(folder.resolve("io"), "write_bytes:"));
    try (DirectoryStream<Path> threads = Files.newDirectoryStream(folder.resolve("task"))) {
      for (Path thread : threads) {
        try {
          addThread(thread);
        } catch (IOException ended) {
          // The process's own counts still have its time.
        }
      }
    }
  }

  private void addThread(Path folder) throws IOException {
    Stat stat = Stat.of(folder);
    // The JVM's own threads come and go, and would take their counts with them.
    if (!stat.name.startsWith("evbuf-")) {
      return;
    }
    long queuedMs = Long.parseLong(read(folder.resolve("schedstat")).split(" ", -1)[1]) / 1_000_000;
    add(Count.QUEUED_MS, queuedMs);
    add(Count.WAKE_UPS, field(folder.resolve("status"), "voluntary_ctxt_switches:"));
    if (DECIDING.matcher(stat.name).matches()) {
      add(Count.DECIDING_USER_MS, stat.userMs);
      add(Count.DECIDING_SYSTEM_MS, stat.systemMs);
      add(Count.DECIDING_QUEUED_MS, queuedMs);
    } else if (DISK.matcher(stat.name).matches()) {
      add(Count.DISK_USER_MS, stat.userMs);
      add(Count.DISK_SYSTEM_MS, stat.systemMs);
      add(Count.STORED_BYTES, field(folder.resolve("io"), "wchar:"));
    } else if (stat.name.startsWith(CLIENT)) {
      add(Count.SENT_BYTES, field(folder.resolve("io"), "wchar:"));
    }
  }

  private void addMachine(Cores cores) throws IOException {
    Set<String> own = cores.numbers().stream().map(n -> "cpu" + n).collect(Collectors.toSet());
    List<Count> columns =
        List.of(
            Count.MACHINE_BUSY_MS, // user
            Count.MACHINE_BUSY_MS, // nice
            Count.MACHINE_BUSY_MS, // system
            Count.MACHINE_IDLE_MS,
            Count.MACHINE_IO_WAIT_MS,
            Count.MACHINE_SOFTIRQ_MS, // irq
            Count.MACHINE_SOFTIRQ_MS,
            Count.MACHINE_STOLEN_MS);
    for (String line : Files.readAllLines(Path.of("/proc/stat"))) {
      if (own.contains(line.substring(0, line.indexOf(' ')))) {
        String[] ticks = line.split(" ", -1);
        for (int column = 0; column < columns.size(); column++) {
          add(columns.get(column), TICK_MS * Long.parseLong(ticks[column + 1]));
        }
      }
    }
    add(Count.MACHINE_BUSY_MS, counts[Count.MACHINE_SOFTIRQ_MS.ordinal()]);
    addPackets();
    addDisks();
  }

  private void addPackets() throws IOException {
    List<List<String>> tcp =
        Files.readAllLines(Path.of("/proc/net/snmp")).stream()
            .filter(line -> line.startsWith("Tcp:"))
            .map(line -> List.of(line.split(" ")))
            .toList();
    for (String name : List.of("InSegs", "OutSegs", "RetransSegs")) {
      add(
          name.equals("RetransSegs") ? Count.MACHINE_RESENT_PACKETS : Count.MACHINE_PACKETS,
          Long.parseLong(tcp.get(1).get(tcp.get(0).indexOf(name))));
    }
  }

  /** Loop devices and volumes have no device of their own, and would count a disk twice. */
  private void addDisks() throws IOException {
    for (String line : Files.readAllLines(Path.of("/proc/diskstats"))) {
      String[] fields = line.strip().split(" +", -1);
      if (Files.exists(Path.of("/sys/block", fields[2], "device"))) {
        add(Count.MACHINE_DISK_BUSY_MS, Long.parseLong(fields[12]));
      }
    }
  }

  private void add(Count count, long amount) {
    counts[count.ordinal()] += amount;
  }

  /** The work is zlib's, which is as quick before this JVM has compiled anything as after. */
  private static long probeUs() {
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    Deflater deflater = new Deflater();
    deflater.setInput(PROBE);
    deflater.finish();
    byte[] packed = new byte[PROBE.length];
    long beganNanos = threads.getCurrentThreadCpuTime();
    deflater.deflate(packed);
    long tookUs = (threads.getCurrentThreadCpuTime() - beganNanos) / 1000;
    deflater.end();
    return tookUs;
  }

  private static String read(Path file) throws IOException {
    return Files.readString(file, StandardCharsets.ISO_8859_1);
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
