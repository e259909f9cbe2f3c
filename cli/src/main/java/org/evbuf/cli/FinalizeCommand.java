package org.evbuf.cli;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.evbuf.client.Admin;
import org.evbuf.client.ClusterStatus;
import org.evbuf.client.EvbufClient;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.NodeReport;
import org.evbuf.protocol.Reply;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "finalize",
    description = "End an upgrade: have all nodes write their new release's level, for good.")
final class FinalizeCommand extends ClientCommand {
  @Option(
      names = "--wait",
      paramLabel = "TIME",
      converter = Values.Time.class,
      description = "How long to wait for the nodes. Default: 2m.")
  Duration wait = Duration.ofMinutes(2);

  record Finalized(int level, boolean changed) {}

  @Override
  int run(EvbufClient client) throws InterruptedException {
    Admin admin = client.admin();
    ClusterStatus status = admin.status().join();
    // The newest, so that a node which is behind is named and not just kept to.
    int level =
        reportsOf(status).stream()
            .mapToInt(node -> node.release().release().highestLevel())
            .reduce(status.map().nextLevel(), Math::max);
    boolean changes = level > status.map().level();
    if (changes) {
      admin.finalizeLevel(level).join();
      hasDone("the cluster goes over to level " + level);
      new Formation(admin, List.of(), wait, () -> {})
          .await(
              "level " + level + " has been ordered, and follows by itself once no node is behind",
              () -> obstacle(admin.status().join(), level));
    }
    output.print(
        "the cluster %s level %d".formatted(changes ? "now has" : "already has", level),
        new Finalized(level, changes));
    return Exit.OK;
  }

  /** The last of each node that is in the cluster. */
  private static List<NodeReport> reportsOf(ClusterStatus status) {
    return status.nodes().stream()
        .map(Reply.Heard::report)
        .filter(
            report -> status.map().node(report.id()).filter(node -> !node.retired()).isPresent())
        .toList();
  }

  private static Optional<String> obstacle(ClusterStatus status, int level) {
    if (status.map().level() >= level) {
      return Optional.empty();
    }
    List<Long> marked =
        reportsOf(status).stream()
            .filter(report -> report.release().diskLevel() >= level)
            .map(NodeReport::id)
            .toList();
    return Optional.of(
        status.map().nodes().stream()
            .filter(node -> !node.retired() && !marked.contains(node.id()))
            .map(ClusterMap.Node::address)
            .findFirst()
            .map(address -> address + " has not marked its file for it")
            .orElse("not every node reports"));
  }
}
