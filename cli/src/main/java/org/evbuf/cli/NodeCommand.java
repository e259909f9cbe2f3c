package org.evbuf.cli;

import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Stack;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionService;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.evbuf.monitor.ChangeLog;
import org.evbuf.monitor.NodeEndpoint;
import org.evbuf.protocol.net.BackgroundStream;
import org.evbuf.protocol.net.SentMeter;
import org.evbuf.server.node.DataFolder;
import org.evbuf.server.node.Node;
import org.evbuf.server.node.NodeOptions;
import org.evbuf.server.node.Wiring;
import org.evbuf.warmup.WarmUp;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.IParameterConsumer;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;

@Command(
    name = "node",
    description =
        "Run one node until it is stopped; or resize or drain nodes, or declare them lost.",
    subcommands = {ResizeCommand.class, DrainCommand.class, DeclareLostCommand.class})
final class NodeCommand implements Callable<Integer> {
  static final String AND = "--and";

  // Not marked as required, or `node drain` would need it too.
  @Option(names = "--dir", paramLabel = "DIR", description = "Its data folder. Required.")
  @Nullable Path dir;

  @Option(
      names = "--capacity",
      paramLabel = "SIZE",
      converter = Values.Size.class,
      description = "Its disk space, such as 35G, taken at once. Required at the first start.")
  long capacityBytes = NodeOptions.AS_ON_DISK;

  /** From {@code evbuf server}, so that the cluster knows which nodes are yet to join. */
  @Option(names = "--next-on-server", hidden = true)
  String nextOnServer = "";

  @Mixin final NodeNetwork network = new NodeNetwork();

  /** From {@code evbuf server}: what follows are the options of another node of this process. */
  @Option(names = AND, hidden = true, parameterConsumer = AllTheRest.class)
  List<String> nextInProcess = List.of();

  static final class AllTheRest implements IParameterConsumer {
    @Override
    @SuppressWarnings("JdkObsolete") // Picocli's interface.
    public void consumeParameters(Stack<String> rest, ArgSpec option, CommandSpec command) {
      List<String> words = new ArrayList<>();
      while (!rest.isEmpty()) {
        words.add(rest.pop());
      }
      option.setValue(words);
    }
  }

  /** No shutdown hook: a node that is stopped recovers just as one that crashed does. */
  @Override
  public Integer call() throws Exception {
    Map<NodeCommand, NodeOptions> nodes = nodesOfProcess();
    WarmUp.OfNodes warmUp = new WarmUp.OfNodes(List.copyOf(nodes.values()));
    List<Node> started = new CopyOnWriteArrayList<>();
    if (nodes.size() == 1) {
      return serve(nodes.values().iterator().next(), warmUp, started);
    }
    SentMeter.shareAmong(nodes.size());
    // They recover side by side, and the first that stops ends the process.
    CompletionService<Integer> ends =
        new ExecutorCompletionService<>(task -> new Thread(task, "evbuf-main").start());
    for (Map.Entry<NodeCommand, NodeOptions> node : nodes.entrySet()) {
      var unused =
          ends.submit(
              () -> {
                BackgroundStream.labelLines(node.getValue().advertise());
                return node.getKey().serve(node.getValue(), warmUp, started);
              });
    }
    try {
      Future<Integer> first = ends.take();
      stayForDeletedFiles(started);
      return first.get();
    } catch (ExecutionException e) {
      throw e.getCause() instanceof Exception cause ? cause : e;
    }
  }

  /** The end of the process would destroy such a file, which may have the last copies. */
  private static void stayForDeletedFiles(List<Node> started)
      throws IOException, InterruptedException {
    for (Node node : started) {
      if (node.keepsDeletedFile()) {
        Output.note(
            "a node has stopped, and stays down until this process is ended. It keeps the deleted file of %s open, so first copy that out"
                .formatted(node.address()));
        node.await();
      }
    }
  }

  private Map<NodeCommand, NodeOptions> nodesOfProcess() throws IOException {
    if (dir == null) {
      throw new IllegalArgumentException("a node needs a data folder: give --dir");
    }
    NodeOptions own = network.optionsOf(dir, capacityBytes).withNextOnServer(nextOnServer);
    Map<NodeCommand, NodeOptions> nodes = new LinkedHashMap<>(Map.of(this, own));
    if (!nextInProcess.isEmpty()) {
      String[] next =
          Stream.concat(Stream.of("node"), nextInProcess.stream()).toArray(String[]::new);
      NodeCommand other =
          Main.commandLine(next)
              .parseArgs(next)
              .subcommand()
              .commandSpec()
              .commandLine()
              .getCommand();
      nodes.putAll(other.nodesOfProcess());
    }
    if (nodes.values().stream().anyMatch(other -> !other.zone().equals(own.zone()))) {
      throw new IllegalArgumentException(
          "the nodes of one process need one zone, or a crash could take two copies");
    }
    return nodes;
  }

  private int serve(NodeOptions options, WarmUp.OfNodes warmUp, List<Node> started)
      throws IOException, InterruptedException {
    try (Node node = warmUp.start(options, Wiring.DIRECT);
        NodeEndpoint endpoint = network.metricsPort.given() ? serveHttp(node, options) : null;
        Closeable unused = ChangeLog.follow(node::snapshot)) {
      started.add(node);
      if (endpoint != null) {
        Output.note("metrics are at " + endpoint.url());
      }
      node.await();
      return node.restarting() ? Exit.RESTART : Exit.OK;
    }
  }

  private NodeEndpoint serveHttp(Node node, NodeOptions options) throws IOException {
    var address =
        new InetSocketAddress(options.listenAddress().getAddress(), network.metricsPort.number);
    return NodeEndpoint.start(node::snapshot, address, options.credentials());
  }

  /** The size that its data file has or will have; 0 if the settings don't say. */
  long expectedCapacityBytes() {
    return dir == null ? capacityBytes : DataFolder.capacityBytes(dir, capacityBytes);
  }
}
