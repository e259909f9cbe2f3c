package org.evbuf.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "stop", description = "Stop the nodes that `cluster start` started. Data stays.")
final class StopCommand implements Callable<Integer> {
  @Option(names = "--dir", paramLabel = "DIR", required = true, description = "Their folder.")
  Path dir = Path.of("");

  @Mixin final Output output = new Output();

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (!ClusterFolder.holdsCluster(dir)) {
      throw new Failure("no cluster was started in " + dir);
    }
    try (ClusterFolder folder = new ClusterFolder(dir)) {
      int nodes = folder.layout().map(ClusterFolder.Layout::nodes).orElse(0);
      Map<Integer, ProcessHandle> running = folder.running(nodes);
      NodeProcesses.stop(running.values());
      output.print(
          "stopped " + Values.count(running.size(), "node"), Map.of("stopped", running.size()));
    }
    return Exit.OK;
  }
}
