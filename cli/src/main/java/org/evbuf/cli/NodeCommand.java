package org.evbuf.cli;

import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.evbuf.monitor.ChangeLog;
import org.evbuf.monitor.NodeEndpoint;
import org.evbuf.server.node.DataFolder;
import org.evbuf.server.node.Node;
import org.evbuf.server.node.NodeOptions;
import org.evbuf.server.node.Wiring;
import org.evbuf.warmup.WarmUp;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "node",
    description =
        "Run one node until it is stopped; or resize or drain nodes, or declare them lost.",
    subcommands = {ResizeCommand.class, DrainCommand.class, DeclareLostCommand.class})
final class NodeCommand implements Callable<Integer> {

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

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (dir == null) {
      throw new IllegalArgumentException("a node needs a data folder: give --dir");
    }
    NodeOptions options = network.optionsOf(dir, capacityBytes).withNextOnServer(nextOnServer);
    // No shutdown hook: a node that is stopped recovers just as one that crashed does.
    try (Node node = WarmUp.startNode(options, Wiring.DIRECT);
        NodeEndpoint endpoint = network.metricsPort.given() ? serveHttp(node, options) : null;
        Closeable unused = ChangeLog.follow(node::snapshot)) {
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
