package org.evbuf.cli;

import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.evbuf.client.Admin;
import org.evbuf.client.ClusterStatus;
import org.evbuf.client.EvbufClient;
import org.evbuf.protocol.ClusterMap;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "drain", description = "Move every replica off a node, so that it can be stopped.")
final class DrainCommand extends ClientCommand {
  private static final long POLL_MS = 500;
  private static final long QUIET_MS = 3_000;
  private static final long PATIENCE_MS = 15_000;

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

    for (long id : ids) {
      map = admin.drain(id, !undo).join();
    }
    long left = undo || noWait ? groupsOn(map, ids).count() : awaitEmpty(admin, ids);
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

  /** Moving a large replica may take hours, so it is not the time that ends the wait. */
  private long awaitEmpty(Admin admin, Set<Long> ids) throws InterruptedException {
    long shown = 0;
    for (long stuckMs = 0; stuckMs < PATIENCE_MS; Thread.sleep(POLL_MS)) {
      ClusterStatus status = admin.status().join();
      long left = groupsOn(status.map(), ids).count();
      if (left == 0) {
        return 0;
      }
      if (left != shown) {
        Output.note(Values.count(left, "replica") + " left on " + name);
        shown = left;
      }
      stuckMs = anyMoving(status, ids) ? 0 : stuckMs + POLL_MS;
    }
    throw new Failure(
        "%s on %s can't move: the drain was undone, or no node with room is up in a zone that they lack. See `evbuf status`"
            .formatted(Values.count(shown, "replica"), name));
  }

  /** Whether some group on the node is bound for other nodes, all of them up. */
  private static boolean anyMoving(ClusterStatus status, Set<Long> ids) {
    Set<Long> othersUp =
        status.nodes().stream()
            .filter(heard -> heard.ageMs() < QUIET_MS && !ids.contains(heard.report().id()))
            .map(heard -> heard.report().id())
            .collect(Collectors.toSet());
    return groupsOn(status.map(), ids).anyMatch(group -> othersUp.containsAll(group.target()));
  }

  private static Stream<ClusterMap.Group> groupsOn(ClusterMap map, Set<Long> ids) {
    return map.groups().stream()
        .filter(
            group ->
                ids.stream()
                    .anyMatch(id -> group.target().contains(id) || group.members().includes(id)));
  }
}
