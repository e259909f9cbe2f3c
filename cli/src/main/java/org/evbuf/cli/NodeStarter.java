package org.evbuf.cli;

import java.io.File;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.evbuf.server.node.DataFolder;
import org.evbuf.server.node.JvmFlags;

/**
 * Starts the node processes of a server or a one-machine cluster.
 *
 * @param nodes how many share this machine
 */
record NodeStarter(NodeCapacities capacities, int nodes, boolean tls) {
  /** A node's data folder, and its further options. */
  record Spec(Path data, List<String> options) {}

  /**
   * One process for these nodes. It has a session of its own, so that it outlives this command and
   * its terminal. This reads the nodes' drive.
   */
  ProcessBuilder prepare(List<Spec> specs, Redirect log) throws IOException {
    String launcher = System.getProperty("evbuf.launcher");
    if (launcher == null) {
      throw new Failure("starting nodes needs the evbuf launcher; run the command through it");
    }
    List<String> command = new ArrayList<>(List.of("setsid", "sh", launcher));
    long mostBytes = 0;
    for (Spec spec : specs) {
      capacities.note(spec.data);
      long capacityBytes = capacities.bytesOf(spec.data);
      mostBytes = Math.max(mostBytes, capacityBytes);
      command.add(spec.equals(specs.get(0)) ? "node" : NodeCommand.AND);
      command.addAll(List.of("--dir", spec.data.toString()));
      command.addAll(spec.options);
      if (!Files.exists(DataFolder.fileIn(spec.data))) {
        command.add("--capacity=" + capacityBytes + "B");
      }
    }
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .redirectInput(new File("/dev/null"))
            .redirectOutput(log)
            .redirectErrorStream(true);
    builder.environment().remove(CredentialsOption.VARIABLE);
    List<String> flags = JvmFlags.of(mostBytes, specs.size(), nodes, tls);
    builder.environment().put(NodeJvm.VARIABLE, String.join(" ", flags));
    if (specs.size() > 1 && flags.contains(JvmFlags.HUGE_PAGES)) {
      // Every payload passes through the logs' memory, which is outside the heap.
      builder.environment().putIfAbsent("GLIBC_TUNABLES", "glibc.malloc.hugetlb=1");
    }
    return builder;
  }
}
