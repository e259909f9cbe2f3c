package org.evbuf.cli;

import java.io.File;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.evbuf.server.node.DataFolder;

/**
 * Starts the node processes of a server or a one-machine cluster.
 *
 * @param nodes how many share this machine
 */
record NodeStarter(NodeCapacities capacities, int nodes, boolean tls) {
  /**
   * In a session of its own, so that the node outlives this command and its terminal. It reads the
   * node's drive.
   */
  ProcessBuilder prepare(Path data, Redirect log, List<String> options) throws IOException {
    String launcher = System.getProperty("evbuf.launcher");
    if (launcher == null) {
      throw new Failure("starting nodes needs the evbuf launcher; run the command through it");
    }
    capacities.note(data);
    long capacityBytes = capacities.bytesOf(data);
    List<String> command =
        new ArrayList<>(List.of("setsid", "sh", launcher, "node", "--dir", data.toString()));
    command.addAll(options);
    if (!Files.exists(DataFolder.fileIn(data))) {
      command.add("--capacity=" + capacityBytes + "B");
    }
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .redirectInput(new File("/dev/null"))
            .redirectOutput(log)
            .redirectErrorStream(true);
    builder.environment().remove(CredentialsOption.VARIABLE);
    builder.environment().put(NodeJvm.VARIABLE, NodeJvm.flagsFor(capacityBytes, nodes, tls));
    return builder;
  }
}
