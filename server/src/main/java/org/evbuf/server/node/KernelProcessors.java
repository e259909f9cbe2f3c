package org.evbuf.server.node;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Optional;
import java.util.function.LongSupplier;
import org.evbuf.server.fitness.Processors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads Linux's accounts of the processors that the calling thread may use. See proc(5). */
final class KernelProcessors implements Processors, Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(KernelProcessors.class);

  /** USER_HZ is 100 on every architecture that Java runs on. */
  private static final int US_PER_JIFFY = 10_000;

  /** An operator may change the affinity or the quota of a running node. */
  private static final int LIMITS_VALID_MS = 1000;

  private record Cores(long idleUs, long busyUs, long stolenUs) {}

  private final Path root;
  private final LongSupplier clockMs;
  private final ProcFile ofProcess;
  private final ProcFile ofLoop;
  private final ProcFile ofCores;
  private BitSet allowed = new BitSet();
  private CpuQuota quota = CpuQuota.NONE;
  private long limitsDueMs = Long.MIN_VALUE;
  private Cores last = new Cores(0, 0, 0);
  private Cores total = last;
  private long lastMs;
  private long lastQuotaUsedUs;
  private boolean warned;

  /** {@code root} holds {@code proc} and {@code sys}. */
  KernelProcessors(Path root, LongSupplier clockMs) {
    this.root = root;
    this.clockMs = clockMs;
    ofProcess = new ProcFile(root.resolve("proc/self/stat"));
    ofLoop = new ProcFile(root.resolve("proc/thread-self/schedstat"));
    ofCores = new ProcFile(root.resolve("proc/stat"));
  }

  @Override
  public Optional<Times> read() {
    try {
      return Optional.of(readTimes());
    } catch (IOException | NumberFormatException | IndexOutOfBoundsException e) {
      if (!warned) {
        warned = true;
        LOG.warn("This node can't tell whether it is starved of processor time: {}", e.toString());
      }
      return Optional.empty();
    }
  }

  private Times readTimes() throws IOException {
    long nowMs = clockMs.getAsLong();
    boolean sameLimits = nowMs < limitsDueMs || !rereadLimits(nowMs);
    String process = ofProcess.read();
    String[] fields = process.substring(process.lastIndexOf(')') + 2).split(" ", 14);
    long processUs = US_PER_JIFFY * (Long.parseLong(fields[11]) + Long.parseLong(fields[12]));
    String[] loopNs = ofLoop.read().split(" ", 3);
    Cores now = readCores();
    long quotaUsedUs = quota.usedUs().orElse(processUs);
    if (sameLimits) {
      double quotaLeftUs =
          quota.cores() * 1000 * Math.max(1, nowMs - lastMs) - (quotaUsedUs - lastQuotaUsedUs);
      total =
          new Cores(
              total.idleUs + Math.min(now.idleUs - last.idleUs, (long) quotaLeftUs),
              total.busyUs + now.busyUs - last.busyUs,
              total.stolenUs + now.stolenUs - last.stolenUs);
    }
    last = now;
    lastMs = nowMs;
    lastQuotaUsedUs = quotaUsedUs;
    return new Times(
        total.idleUs,
        total.busyUs,
        total.stolenUs,
        processUs / MachineShare.nodesInProcess(),
        Long.parseLong(loopNs[0]) / 1000,
        Long.parseLong(loopNs[1]) / 1000,
        quota.cores());
  }

  /** Says whether they have changed. */
  private boolean rereadLimits(long nowMs) throws IOException {
    BitSet cores = new BitSet();
    for (String line : Files.readAllLines(root.resolve("proc/thread-self/status"))) {
      if (line.startsWith("Cpus_allowed_list:")) {
        for (String range : line.substring(line.indexOf(':') + 1).trim().split(",", -1)) {
          String[] ends = range.split("-", 2);
          cores.set(Integer.parseInt(ends[0]), Integer.parseInt(ends[ends.length - 1]) + 1);
        }
      }
    }
    CpuQuota tightest = CpuQuota.find(root);
    boolean changed = !cores.equals(allowed) || !tightest.equals(quota);
    allowed = cores;
    quota = tightest;
    limitsDueMs = nowMs + LIMITS_VALID_MS;
    return changed;
  }

  private Cores readCores() throws IOException {
    // user, nice, system, idle, iowait, irq, softirq, steal
    long[] us = new long[8];
    for (String line : ofCores.read().split("\n", -1)) {
      int nameEnd = line.indexOf(' ');
      if (line.startsWith("cpu")
          && nameEnd > 3
          && allowed.get(Integer.parseInt(line, 3, nameEnd, 10))) {
        String[] fields = line.split(" ", -1);
        Arrays.setAll(us, i -> us[i] + US_PER_JIFFY * Long.parseLong(fields[i + 1]));
      }
    }
    return new Cores(us[3] + us[4], us[0] + us[1] + us[2] + us[5] + us[6], us[7]);
  }

  @Override
  public void close() throws IOException {
    ofProcess.close();
    ofLoop.close();
    ofCores.close();
  }
}
