package org.evbuf.cli;

import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
import org.evbuf.client.Admin;
import org.evbuf.client.EvbufClient;
import org.evbuf.protocol.ClusterMap;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "zone",
    description = "Take a zone out for maintenance, or bring it back.",
    subcommands = {ZoneCommand.Out.class, ZoneCommand.Back.class})
final class ZoneCommand {
  private ZoneCommand() {}

  @Command(
      name = "out",
      description = "Hand a zone's groups over, and return once its nodes may be stopped.")
  static final class Out extends ClientCommand {
    @Parameters(paramLabel = "ZONE", description = "As `evbuf status` shows it.")
    String zone = "";

    @Option(
        names = "--for",
        paramLabel = "TIME",
        required = true,
        converter = Values.Time.class,
        description = "Repair starts after this long, or when another node fails.")
    Duration time = Duration.ZERO;

    record TakenOut(String zone, List<String> nodes, String until, int ratePercent) {}

    @Override
    int run(EvbufClient client) throws InterruptedException {
      Admin admin = client.admin();
      ClusterMap map = admin.takeOut(zone, time).join();
      hasDone("zone " + zone + " is out, but must not be stopped yet");
      List<ClusterMap.Node> nodes =
          NodeNames.inZone(map, zone).stream().filter(ClusterMap.Node::out).toList();
      int percent = ratePercent(map);
      Output.note(
          "the other zones now take all puts, and can carry about %d%% of the cluster's usual rate"
              .formatted(percent));
      new Formation(admin, List.of(), time, () -> requireOut(admin))
          .await("zone " + zone + " must not be stopped", () -> obstacle(admin));
      String until =
          Instant.ofEpochMilli(nodes.get(0).outUntilMs())
              .truncatedTo(ChronoUnit.SECONDS)
              .toString();
      output.print(
          "zone %s is out until %s: its %s may be stopped"
              .formatted(zone, until, Values.count(nodes.size(), "node")),
          new TakenOut(
              zone, nodes.stream().map(ClusterMap.Node::address).toList(), until, percent));
      return Exit.OK;
    }

    private void requireOut(Admin admin) {
      if (NodeNames.inZone(admin.map().join(), zone).stream().noneMatch(ClusterMap.Node::out)) {
        throw new Failure(
            "zone " + zone + " must not be stopped: its time ran out, or another node has failed");
      }
    }

    private Optional<String> obstacle(Admin admin) {
      List<Integer> groups = admin.groupsNeeding(zone).join();
      return groups.stream().findFirst().map(group -> "group " + group + " still needs it");
    }

    /**
     * Each node's payload bytes set the rate. Usually a majority of a group writes them, and now
     * all its remaining members do.
     */
    private static int ratePercent(ClusterMap map) {
      List<ClusterMap.Node> nodes =
          map.nodes().stream().filter(ClusterMap.Node::inService).toList();
      long remaining = nodes.stream().filter(node -> !node.out()).count();
      int replicas = map.shape().replicas();
      return (int)
          (100 * remaining * (replicas / 2 + 1) / (nodes.size() * Math.max(replicas - 1L, 1)));
    }
  }

  @Command(
      name = "back",
      description = "End a zone's time out. Any of its nodes that is still down is then repaired.")
  static final class Back extends ClientCommand {
    @Parameters(paramLabel = "ZONE", description = "As `evbuf status` shows it.")
    String zone = "";

    record BroughtBack(String zone) {}

    @Override
    int run(EvbufClient client) {
      client.admin().bringBack(zone).join();
      output.print("zone " + zone + " is back, and takes its groups again", new BroughtBack(zone));
      return Exit.OK;
    }
  }
}
