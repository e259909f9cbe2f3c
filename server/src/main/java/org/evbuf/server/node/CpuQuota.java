package org.evbuf.server.node;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * A container's limit on processor time, of either version of control groups. The JDK rounds it up
 * to whole cores.
 *
 * @param group the folder of the control group that sets it
 */
record CpuQuota(double cores, @Nullable Path group) {
  static final CpuQuota NONE = new CpuQuota(Double.POSITIVE_INFINITY, null);

  /** The tightest of this process's control group and those above it. */
  static CpuQuota find(Path root) throws IOException {
    CpuQuota tightest = NONE;
    Path list = root.resolve("proc/self/cgroup");
    for (String line : Files.exists(list) ? Files.readAllLines(list) : List.<String>of()) {
      String[] fields = line.split(":", 3);
      if (fields[1].isEmpty() || List.of(fields[1].split(",", -1)).contains("cpu")) {
        Path top = root.resolve("sys/fs/cgroup").resolve(fields[1]);
        Path own = top.resolve(fields[2].substring(1));
        for (Path group = own; group != null && group.startsWith(top); group = group.getParent()) {
          double cores = coresOf(group);
          tightest = cores < tightest.cores ? new CpuQuota(cores, group) : tightest;
        }
      }
    }
    return tightest;
  }

  private static double coresOf(Path group) throws IOException {
    String limit = "max";
    if (Files.exists(group.resolve("cpu.max"))) {
      limit = read(group, "cpu.max");
    } else if (Files.exists(group.resolve("cpu.cfs_quota_us"))) {
      limit = read(group, "cpu.cfs_quota_us") + " " + read(group, "cpu.cfs_period_us");
    }
    String[] quotaAndPeriod = limit.split(" ", 2);
    return limit.startsWith("max") || limit.startsWith("-")
        ? NONE.cores
        : Double.parseDouble(quotaAndPeriod[0]) / Long.parseLong(quotaAndPeriod[1]);
  }

  /** What all processes under the limit have used, if their group accounts for that. */
  OptionalLong usedUs() throws IOException {
    if (group == null) {
      return OptionalLong.empty();
    } else if (Files.exists(group.resolve("cpuacct.usage"))) {
      return OptionalLong.of(Long.parseLong(read(group, "cpuacct.usage")) / 1000);
    }
    return read(group, "cpu.stat")
        .lines()
        .filter(line -> line.startsWith("usage_usec "))
        .mapToLong(line -> Long.parseLong(line.substring(line.indexOf(' ') + 1)))
        .findFirst();
  }

  private static String read(Path group, String file) throws IOException {
    return Files.readString(group.resolve(file)).trim();
  }
}
