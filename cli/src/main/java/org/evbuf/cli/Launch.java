package org.evbuf.cli;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * The nodes that one {@code cluster start} started. Unless kept, they go when it ends or is ended.
 */
final class Launch implements AutoCloseable {
  private static final int LOG_LINES_SHOWN = 5;

  private final ClusterFolder folder;
  private final ClusterFolder.Layout layout;
  private final boolean newCluster;
  private final Map<Integer, Process> started = new TreeMap<>();
  private boolean settled;
  private boolean stopped;

  Launch(ClusterFolder folder, ClusterFolder.Layout layout, boolean newCluster) {
    this.folder = folder;
    this.layout = layout;
    this.newCluster = newCluster;
    Runtime.getRuntime().addShutdownHook(new Thread(this::close));
  }

  synchronized void start(int node, NodeStarter starter, List<String> options) throws IOException {
    if (!settled) {
      Redirect log = Redirect.appendTo(folder.logOf(node).toFile());
      var spec = new NodeStarter.Spec(folder.dataOf(node), options);
      started.put(node, starter.prepare(List.of(spec), log).start());
    }
  }

  /** The nodes that have exited, by number, each with the end of its log. */
  synchronized Map<Integer, String> exits() {
    Map<Integer, String> exits = new TreeMap<>();
    started.forEach(
        (node, process) -> {
          if (!process.isAlive()) {
            String words = stopped ? "" : "\n" + tail(folder.logOf(node));
            exits.put(
                node, "node %d exited with code %d%s".formatted(node, process.exitValue(), words));
          }
        });
    return exits;
  }

  /** Throws if a node has exited. */
  void checkRunning() {
    Optional<String> exit = exits().values().stream().findFirst();
    if (exit.isPresent()) {
      throw new Failure(exit.get());
    }
  }

  /** By node number. */
  synchronized Map<Integer, ProcessHandle> started() {
    Map<Integer, ProcessHandle> handles = new TreeMap<>();
    started.forEach((node, process) -> handles.put(node, process.toHandle()));
    return handles;
  }

  synchronized void keep() {
    settled = true;
  }

  @Override
  public synchronized void close() {
    if (settled) {
      return;
    }
    settled = true;
    stopped = true;
    try {
      NodeProcesses.stop(started().values());
      if (newCluster && folder.holdsNoGroup(layout)) {
        folder.erase(layout);
      } else if (newCluster) {
        Output.note("the nodes are stopped, and keep their data. The same command resumes them");
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** Without the frames of stack traces, which would crowd out the reason. */
  private static String tail(Path log) {
    try {
      List<String> lines =
          new String(Files.readAllBytes(log), StandardCharsets.UTF_8)
              .lines()
              .filter(line -> !line.startsWith("\t"))
              .toList();
      return String.join(
          "\n", lines.subList(Math.max(0, lines.size() - LOG_LINES_SHOWN), lines.size()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
