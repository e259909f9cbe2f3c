package org.evbuf.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.Spelling;
import org.evbuf.protocol.net.Addresses;
import org.evbuf.protocol.net.ListenHost;
import org.evbuf.server.node.NodeOptions;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that place a node in its cluster. A server's further nodes take the next ports. */
final class NodeNetwork {
  @Option(
      names = "--listen",
      paramLabel = "HOST:PORT",
      description = "Beyond loopback it needs credentials. Default: ${DEFAULT-VALUE}.")
  String listen = "127.0.0.1:" + Connection.DEFAULT_PORT;

  @Option(
      names = "--advertise",
      paramLabel = "HOST:PORT",
      description = "Where others reach it. Default: where it listens.")
  String advertise = "";

  @Option(
      names = "--zone",
      paramLabel = "NAME",
      description = "No two copies of a fragment share a zone. Default: the host name.")
  String zone = "";

  @Option(
      names = "--seeds",
      paramLabel = "HOST:PORT,...",
      description = "A few nodes of its cluster. Every node may be given the same list.")
  List<String> seeds = List.of();

  @Mixin final MetricsPort metricsPort = new MetricsPort();

  @Mixin final CredentialsOption credentials = new CredentialsOption();

  NodeOptions optionsOf(Path dir, long capacityBytes) throws IOException {
    return NodeOptions.of(dir, capacityBytes, listen)
        .withAdvertise(advertise)
        .withZone(zone.isEmpty() ? ListenHost.machineName() : zone)
        .withSeeds(seeds.stream().flatMap(list -> Spelling.items(list).stream()).toList())
        .withCredentials(credentials.load(Role.NODE));
  }

  /** Refuses ports that so many nodes can't count up from. */
  void checkPorts(int nodes) {
    checkPorts(Addresses.parse(listen).getPort(), metricsPort.number, nodes);
    if (!advertise.isEmpty()) {
      checkPorts(Addresses.parse(advertise).getPort(), 0, nodes);
    }
  }

  static void checkPorts(int port, int httpPort, int nodes) {
    if (Math.max(port, httpPort) + nodes - 1 > Values.Port.MAX) {
      throw new IllegalArgumentException("the ports of " + nodes + " nodes would pass 65535");
    }
    if (httpPort != 0 && Math.abs(httpPort - port) < nodes) {
      throw new IllegalArgumentException(
          "--http-port and the nodes' port must be " + nodes + " apart");
    }
  }

  /** For {@code evbuf node}, as that node of a server whose first has these options. */
  List<String> argumentsOf(int node, int nodes, NodeOptions first) {
    List<String> arguments = new ArrayList<>();
    arguments.add("--listen=" + Addresses.plusPorts(first.listen(), node));
    arguments.add("--advertise=" + Addresses.plusPorts(first.advertise(), node));
    arguments.add("--next-on-server=" + Addresses.plusPorts(first.advertise(), (node + 1) % nodes));
    arguments.add("--zone=" + first.zone());
    first.seeds().forEach(seed -> arguments.add("--seeds=" + seed));
    if (metricsPort.given()) {
      arguments.add("--http-port=" + (metricsPort.number + node));
    }
    if (!credentials.file.isEmpty()) {
      arguments.add("--credentials=" + credentials.file);
    }
    return arguments;
  }
}
