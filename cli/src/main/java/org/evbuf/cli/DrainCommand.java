package org.evbuf.cli;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.evbuf.client.Admin;
import org.evbuf.client.EvbufClient;
import org.evbuf.protocol.ClusterMap;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "drain", description = "Move every replica off a node, so that it can be stopped.")
final class DrainCommand extends ClientCommand {
  private static final long POLL_MS = 250;

  @Parameters(paramLabel = "NODE", description = "Its address or id, as `evbuf status` shows it.")
  String name = "";

  @Option(names = "--undo", description = "Let the node hold replicas again.")
  boolean undo;

  @Option(names = "--no-wait", description = "Start the move, and return at once.")
  boolean noWait;

  record Drained(String node, boolean draining, long replicas) {}

  @Override
  int run(EvbufClient client) throws InterruptedException {
    Admin admin = client.admin();
    ClusterMap map = admin.map().join();
    Set<Long> ids = identities(map);
    if (!undo) {
      checkRoomElsewhere(map, ids);
    }
    for (long id : ids) {
      map = admin.drain(id, !undo).join();
    }
    long left = undo || noWait ? replicasOn(map, ids) : awaitEmpty(admin, map, ids);
    String text =
        undo
            ? " may hold replicas again"
            : left == 0 ? " is empty, and can be stopped" : " is draining";
    output.print(name + text, new Drained(name, !undo, left));
    return Exit.OK;
  }

  /** An address has several if its disk was replaced. */
  private Set<Long> identities(ClusterMap map) {
    Set<Long> ids =
        map.nodes().stream()
            .filter(node -> node.address().equals(name) || Values.id(node.id()).equals(name))
            .map(ClusterMap.Node::id)
            .collect(Collectors.toSet());
    if (ids.isEmpty()) {
      throw new Failure("the cluster has no node " + name + "; `evbuf status` lists them");
    }
    return ids;
  }

  private void checkRoomElsewhere(ClusterMap map, Set<Long> ids) {
    List<String> zones =
        map.nodes().stream()
            .filter(node -> !node.draining() && !ids.contains(node.id()))
            .map(ClusterMap.Node::zone)
            .distinct()
            .toList();
    int replicas = map.shape().replicas();
    if (zones.size() < replicas) {
      throw new Failure(
          "%d replicas need as many zones, and without %s there would be %d. Add a node first"
              .formatted(replicas, name, zones.size()));
    }
  }

  private long awaitEmpty(Admin admin, ClusterMap first, Set<Long> ids)
      throws InterruptedException {
    long shown = 0;
    for (ClusterMap map = first; ; map = admin.map().join()) {
      long left = replicasOn(map, ids);
      if (left == 0) {
        return 0;
      }
      if (left != shown) {
        Output.note(Values.count(left, "replica") + " left on " + name);
        shown = left;
      }
      Thread.sleep(POLL_MS);
    }
  }

  private static long replicasOn(ClusterMap map, Set<Long> ids) {
    return map.groups().stream()
        .filter(
            group ->
                ids.stream()
                    .anyMatch(id -> group.target().contains(id) || group.members().includes(id)))
        .count();
  }
}
