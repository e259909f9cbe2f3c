package org.evbuf.cli;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.evbuf.client.Admin;
import org.evbuf.client.ClusterStatus;
import org.evbuf.client.EvbufClient;
import org.evbuf.monitor.Servers;
import org.evbuf.monitor.Unreadable;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.GroupLogs;
import org.evbuf.protocol.NodeReport;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.SalvageState;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "drain", description = "Move every replica off nodes, so that they can be stopped.")
final class DrainCommand extends ClientCommand {
  private static final long POLL_MS = 500;
  private static final long QUIET_MS = 3_000;
  private static final long PATIENCE_MS = 15_000;

  @Parameters(
      paramLabel = "NODE",
      description = "Addresses, ids or servers, as `evbuf status` shows them.")
  List<String> words = List.of();

  @Option(names = "--zone", paramLabel = "NAME", description = "Every node of this zone.")
  List<String> zones = List.of();

  @Option(names = "--undo", description = "Let the nodes hold replicas again.")
  boolean undo;

  @Option(names = "--no-wait", description = "Start the move, and return at once.")
  boolean noWait;

  @Option(
      names = "--accept-unseen",
      paramLabel = "NODE",
      description = "Succeed though this node doesn't report, as its folder is dumped or gone.")
  List<String> acceptedWords = List.of();

  /**
   * @param unseen the addresses of the nodes that hold no replica, but didn't say so themselves
   * @param message why the command has failed
   */
  record Drained(
      String node,
      boolean draining,
      long replicas,
      List<String> unseen,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String message) {}

  @Override
  int run(EvbufClient client) throws InterruptedException {
    if (NodeNames.of(words).isEmpty() && zones.isEmpty()) {
      throw new IllegalArgumentException("name the nodes to drain, or give --zone");
    }
    Admin admin = client.admin();
    ClusterMap map = admin.map().join();
    Set<Long> ids = identities(map);
    Set<String> addresses = addresses(map);
    Set<String> accepted = accepted(map);

    if (undo) {
      // Each name stands for the last drain of its own nodes.
      for (List<ClusterMap.Node> nodes : byName(map).toList()) {
        map = admin.drain(List.copyOf(idsOf(Stream.of(nodes))), false).join();
      }
    } else {
      map = admin.drain(List.copyOf(ids), true).join();
    }
    hasDone("the drain has begun, and goes on");
    long left = groupsOn(map, ids).count();
    if (!undo && !noWait) {
      left = awaitEmpty(admin, ids);
    } else if (!undo && left == 0) {
      left = replicasLeft(admin.status().join(), ids);
    }
    String are = names().size() == 1 ? " is" : " are";
    if (undo || left > 0) {
      String text = undo ? " may hold replicas again" : are + " draining";
      output.print(name() + text, new Drained(name(), !undo, left, List.of(), null));
      return Exit.OK;
    }
    UndrainedDisks disks = awaitReports(admin, addresses, accepted);
    requireEmpty(disks, ids);
    output.print(
        name() + are + " empty, and can be stopped" + disks.caveat(),
        new Drained(name(), true, 0, disks.unseen(), null));
    return Exit.OK;
  }

  private List<String> names() {
    return Stream.concat(NodeNames.of(words).stream(), zones.stream().map(zone -> "zone " + zone))
        .toList();
  }

  private String name() {
    return String.join(", ", names());
  }

  Set<Long> identities(ClusterMap map) {
    return idsOf(byName(map));
  }

  /** Unlike {@link #identities}, with the lost nodes of a server or zone. */
  Set<String> addresses(ClusterMap map) {
    Stream<String> inZones =
        map.nodes().stream()
            .filter(node -> zones.contains(node.zone()))
            .map(ClusterMap.Node::address);
    return Stream.concat(inZones, addressesOf(map, NodeNames.of(words)))
        .collect(Collectors.toSet());
  }

  private Set<String> accepted(ClusterMap map) {
    List<String> names = NodeNames.of(acceptedWords);
    for (String name : names) {
      if (addressesOf(map, List.of(name)).noneMatch(addresses(map)::contains)) {
        throw new IllegalArgumentException(
            "--accept-unseen names " + name + ", which is none of the nodes to drain");
      }
    }
    return addressesOf(map, names).collect(Collectors.toSet());
  }

  private static Stream<String> addressesOf(ClusterMap map, List<String> names) {
    Servers servers = new Servers(map);
    return map.nodes().stream()
        .filter(
            node ->
                names.contains(servers.at(node.address()))
                    || names.contains(node.address())
                    || names.contains(Values.id(node.id())))
        .map(ClusterMap.Node::address);
  }

  private Stream<List<ClusterMap.Node>> byName(ClusterMap map) {
    return Stream.concat(
        NodeNames.of(words).stream().map(name -> named(map, name)),
        zones.stream().map(zone -> NodeNames.inZone(map, zone)));
  }

  private static Set<Long> idsOf(Stream<List<ClusterMap.Node>> byName) {
    return byName
        // An earlier disk at an address may have been declared lost, and stays so.
        .flatMap(nodes -> nodes.stream().filter(node -> !node.lost() || nodes.size() == 1))
        .map(ClusterMap.Node::id)
        .collect(Collectors.toSet());
  }

  private static List<ClusterMap.Node> named(ClusterMap map, String name) {
    List<ClusterMap.Node> server = NodeNames.onServer(map, name);
    return server.isEmpty() ? NodeNames.identities(map, name) : server;
  }

  /** Moving a large replica may take hours, so it is not the time that ends the wait. */
  private long awaitEmpty(Admin admin, Set<Long> ids) throws InterruptedException {
    long shown = 0;
    List<Unreadable> held = List.of();
    for (long stuckMs = 0; stuckMs < PATIENCE_MS; Thread.sleep(POLL_MS)) {
      ClusterStatus status = admin.status().join();
      long left = replicasLeft(status, ids);
      if (left == 0) {
        return 0;
      }
      if (left != shown) {
        Output.note(Values.count(left, "replica") + " left on " + name());
        shown = left;
      }
      held = heldUp(status, ids);
      stuckMs = anyMoving(status, ids, held) ? 0 : stuckMs + POLL_MS;
    }
    if (!held.isEmpty()) {
      throw new Failure(
          "don't stop %s: %s. The drain stays ordered, and ends once they can be read or are gone. %s"
              .formatted(name(), Unreadable.describe(held), Unreadable.ADVICE));
    }
    throw new Failure(
        "%s on %s can't move: the drain was undone, or no node with room is up in a zone that they lack. See `evbuf status`"
            .formatted(Values.count(shown, "replica"), name()));
  }

  private static UndrainedDisks awaitReports(
      Admin admin, Set<String> addresses, Set<String> accepted) throws InterruptedException {
    for (long waitedMs = 0; ; waitedMs += POLL_MS) {
      UndrainedDisks disks = new UndrainedDisks(admin.status().join(), addresses, accepted);
      if (!disks.awaitReports() || waitedMs >= PATIENCE_MS) {
        return disks;
      }
      Thread.sleep(POLL_MS);
    }
  }

  private void requireEmpty(UndrainedDisks disks, Set<Long> ids) {
    try {
      requireNothingSetAside(up(disks.status()), ids);
      disks.requireNone();
    } catch (Failure failure) {
      if (output.json) {
        output.print("", new Drained(name(), true, 0, disks.unseen(), failure.getMessage()));
      }
      throw failure;
    }
  }

  static void requireNothingSetAside(List<NodeReport> reports, Set<Long> ids) {
    for (NodeReport node : reports) {
      if (ids.contains(node.id())
          && node.replicas().stream()
              .anyMatch(
                  replica ->
                      replica.salvage().stage() == SalvageState.Stage.SET_ASIDE
                          || replica.trust() == NodeReport.Trust.DIVERGED)) {
        throw new Failure(
            "don't empty %s: no drain moves the events that are set aside there, by a salvage or as another history. Dump them as `evbuf status` says. The drain stays ordered"
                .formatted(node.address()));
      } else if (ids.contains(node.id()) && node.dropped().missed() > 0) {
        throw new Failure(
            "don't empty %s: no drain moves the puts that it dropped at a failover. Dump them as `evbuf status` says. The drain stays ordered"
                .formatted(node.address()));
      }
    }
  }

  /**
   * The map hears late of a member that has just been added, and never of what a salvage has left
   * behind. So the nodes' reports count as well.
   */
  static long replicasLeft(ClusterStatus status, Set<Long> ids) {
    requireNothingSetAside(status.nodes().stream().map(Reply.Heard::report).toList(), ids);
    GroupLogs logs = new GroupLogs(up(status));
    Stream<ClusterMap.Group> logged =
        status.map().groups().stream()
            .filter(group -> ids.stream().anyMatch(logs.members(group)::includes));
    Stream<ClusterMap.Group> outdated =
        up(status).stream()
            .filter(node -> ids.contains(node.id()))
            .flatMap(node -> node.replicas().stream())
            .filter(replica -> replica.salvage().outdated())
            .map(replica -> status.map().groups().get(replica.group()));
    return Stream.concat(groupsOn(status.map(), ids), Stream.concat(logged, outdated))
        .distinct()
        .count();
  }

  static List<NodeReport> up(ClusterStatus status) {
    return status.nodes().stream()
        .filter(heard -> heard.ageMs() < QUIET_MS)
        .map(Reply.Heard::report)
        .toList();
  }

  /** The groups that keep the nodes for their damaged copies, which a silent one may have too. */
  private static List<Unreadable> heldUp(ClusterStatus status, Set<Long> ids) {
    Map<Long, String> up =
        up(status).stream().collect(Collectors.toMap(NodeReport::id, NodeReport::address));
    return Unreadable.in(up(status)).stream()
        .filter(
            group ->
                status.map().groups().get(group.group()).members().all().stream()
                    .filter(ids::contains)
                    .anyMatch(id -> !up.containsKey(id) || group.keptOn().contains(up.get(id))))
        .toList();
  }

  /** Whether some group on the node is bound for other nodes, all of them up, and may go. */
  private static boolean anyMoving(ClusterStatus status, Set<Long> ids, List<Unreadable> held) {
    Set<Long> othersUp =
        up(status).stream()
            .map(NodeReport::id)
            .filter(id -> !ids.contains(id))
            .collect(Collectors.toSet());
    return groupsOn(status.map(), ids)
        .filter(group -> held.stream().noneMatch(one -> one.group() == group.id()))
        .anyMatch(group -> othersUp.containsAll(group.target()));
  }

  private static Stream<ClusterMap.Group> groupsOn(ClusterMap map, Set<Long> ids) {
    return map.groups().stream()
        .filter(
            group ->
                ids.stream()
                    .anyMatch(id -> group.target().contains(id) || group.members().includes(id)));
  }
}
