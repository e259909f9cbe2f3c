package org.evbuf.cli;

import java.time.Duration;
import java.util.List;
import org.evbuf.client.ClusterStatus;
import org.evbuf.client.EvbufClient;
import org.evbuf.monitor.UnevenZones;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.ClusterMap.Shape;
import org.evbuf.protocol.NodeReport;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "init",
    description = {
      "Form a cluster of nodes that were started by hand, once.",
      "--connect must name nodes in as many zones as there are replicas."
    })
final class InitCommand extends ClientCommand {
  @Option(
      names = "--nodes",
      paramLabel = "N",
      description = "How many nodes to wait for. Default: as many as --connect names.")
  @Nullable Integer nodes;

  @Option(
      names = "--replicas",
      paramLabel = "N",
      description = "Copies of each fragment: 1, 3 or 5. Default: ${DEFAULT-VALUE}.")
  int replicas = Shape.DEFAULT_REPLICAS;

  @Option(
      names = "--groups-per-node",
      paramLabel = "N",
      description = "How many groups each node owns, as a rule. Default: ${DEFAULT-VALUE}.")
  int groupsPerNode = Shape.DEFAULT_GROUPS_PER_NODE;

  @Option(
      names = "--wait",
      paramLabel = "TIME",
      converter = Values.Time.class,
      description = "How long to wait for the nodes. Default: 60s.")
  Duration wait = Duration.ofSeconds(60);

  record Formed(boolean formed, String cluster, int nodes, int replicas) {}

  @Override
  int run(EvbufClient client) throws InterruptedException {
    List<String> addresses = connection.seeds().stream().distinct().toList();
    Shape shape = new Shape(nodes == null ? addresses.size() : nodes, replicas, groupsPerNode);
    Formation formation = new Formation(client.admin(), addresses, wait, () -> {});
    List<NodeReport> reports = formation.awaitNodes();
    boolean formed = formation.formOnce(reports, shape);
    if (formed) {
      hasDone("the cluster has been formed");
    }
    formation.awaitReady(reports);
    ClusterStatus status = client.admin().status().join();
    ClusterMap map = status.map();
    Formed result =
        new Formed(formed, Values.id(map.clusterId()), map.nodes().size(), map.shape().replicas());
    output.print(
        "cluster %s %s, with %s and %s"
            .formatted(
                result.cluster,
                formed ? "is ready" : "was formed before",
                Values.count(result.nodes, "node"),
                Values.count(result.replicas, "replica")),
        result);
    UnevenZones.of(status).ifPresent(uneven -> Output.note(uneven.text()));
    return Exit.OK;
  }
}
