package org.evbuf.audit.cluster;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Each node's resident memory, open files and disk use, sampled between faults. */
public final class Gauges {
  private final Map<String, List<Long>> series = new TreeMap<>();

  public void sample(Cluster cluster) throws IOException {
    for (int node = 0; node < cluster.nodes.size(); node++) {
      Path proc = Path.of("/proc/" + cluster.nodes.get(node).pid().orElseThrow());
      long residentKib =
          Files.readAllLines(proc.resolve("status")).stream()
              .filter(line -> line.startsWith("VmRSS:"))
              .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
              .sum();
      File[] files = proc.resolve("fd").toFile().listFiles();
      add("node " + node + " resident MiB", residentKib >> 10);
      add("node " + node + " open files", files == null ? 0 : files.length);
      add("node " + node + " disk MiB", Folders.bytes(cluster.folder(node)) >> 20);
    }
  }

  public Map<String, List<Long>> series() {
    return series;
  }

  private void add(String name, long value) {
    series.computeIfAbsent(name, unused -> new ArrayList<>()).add(value);
  }
}
