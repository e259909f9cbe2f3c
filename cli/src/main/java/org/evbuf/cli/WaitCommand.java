package org.evbuf.cli;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.evbuf.client.ClusterStatus;
import org.evbuf.client.EvbufClient;
import org.evbuf.monitor.Servers;
import org.evbuf.monitor.Unreadable;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.NodeReport;
import org.evbuf.protocol.Reply;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "wait",
    description = "Wait until the next server may be restarted: every group has all its copies.")
final class WaitCommand extends ClientCommand {
  @Option(
      names = "--wait",
      paramLabel = "TIME",
      converter = Values.Time.class,
      description = "How long to wait. Default: 10m.")
  Duration wait = Duration.ofMinutes(10);

  @Parameters(
      paramLabel = "NODE",
      description =
          "New nodes or servers that must have joined, which the cluster can't know of before.")
  List<String> newNodes = List.of();

  record Ready(boolean mayRestart) {}

  @Override
  int run(EvbufClient client) throws InterruptedException {
    long startNs = System.nanoTime();
    RestartSafety safety = new RestartSafety(client.admin());
    new Formation(client.admin(), List.of(), wait, () -> {})
        .await(
            "no node may be restarted yet",
            () -> {
              long waitedMs = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNs);
              ClusterStatus status = client.admin().status().join();
              if (status.map().shape().replicas() == 1) {
                throw new Failure("with one replica, any restart stops the node's groups");
              }
              return notJoined(status, waitedMs).or(() -> safety.obstacle(status));
            });
    ClusterStatus ready = client.admin().status().join();
    List<Unreadable> unreadable =
        Unreadable.in(ready.nodes().stream().map(Reply.Heard::report).toList());
    if (!unreadable.isEmpty()) {
      Output.note(
          Unreadable.describe(unreadable) + ". A restart keeps the damaged copies: empty no disk.");
    }
    String next =
        ready.map().nodes().stream()
            .filter(ClusterMap.Node::out)
            .findFirst()
            .map(node -> "zone " + node.zone() + " may be brought back")
            .orElse(
                "one %s may be restarted"
                    .formatted(new Servers(ready.map()).anyHasSeveralNodes() ? "server" : "node"));
    output.print("every group has all its copies, so " + next, new Ready(true));
    return Exit.OK;
  }

  /** Names a node that is awaited or has reported, but isn't in the map with a new report yet. */
  private Optional<String> notJoined(ClusterStatus status, long waitedMs) {
    List<NodeReport> reports =
        status.nodes().stream()
            .filter(heard -> heard.ageMs() < waitedMs)
            .map(Reply.Heard::report)
            .toList();
    Set<String> joined =
        reports.stream()
            .filter(report -> status.map().node(report.id()).isPresent())
            .map(NodeReport::address)
            .collect(Collectors.toSet());
    Servers servers = new Servers(status.map());
    List<String> names = NodeNames.of(newNodes);
    Stream<String> announced =
        reports.stream()
            .filter(report -> names.contains(servers.at(report.address())))
            .map(report -> report.kin().nextOnServer())
            .filter(
                address -> !address.isEmpty() && !NodeNames.isOutOfService(status.map(), address));
    return Stream.of(
            NodeNames.of(status.map(), newNodes).stream(),
            announced,
            reports.stream().map(NodeReport::address))
        .flatMap(addresses -> addresses)
        .filter(address -> !joined.contains(address))
        .findFirst()
        .map(address -> address + " has not joined; check its --seeds, and how it names itself");
  }
}
