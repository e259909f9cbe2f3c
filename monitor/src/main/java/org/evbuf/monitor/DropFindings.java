package org.evbuf.monitor;

import static org.evbuf.monitor.Words.named;

import java.util.List;
import org.evbuf.protocol.NodeReport;

/** The puts and keeps that nodes have dropped, and that their groups went on without. */
final class DropFindings {
  private DropFindings() {}

  static void missedPuts(Sample sample, List<Finding> found) {
    List<NodeReport> nodes =
        sample.map().nodes().stream()
            .flatMap(node -> sample.fresh(node.id()).stream())
            .map(Sample.Dated::report)
            .filter(node -> node.dropped().needsOperator())
            .toList();
    if (nodes.isEmpty()) {
      return;
    }
    List<String> names = nodes.stream().map(NodeReport::address).toList();
    long freed = nodes.stream().mapToLong(node -> node.dropped().freedMissed()).sum();
    long all = freed + nodes.stream().mapToLong(node -> node.dropped().missed()).sum();
    String text =
        "the cluster may lack %,d of the puts and keeps that %s dropped at failovers%s"
            .formatted(
                all,
                named("node", names),
                freed == 0 ? "" : ", and %,d of those could not be kept".formatted(freed));
    found.add(
        Finding.standing(
                "dropped puts",
                all,
                text,
                "None was confirmed to its client, unless a machine was restored with its memory. To save them and end this warning, one node at a time: stop it, run evbuf dump DIR --out FOLDER --release, and start it again.")
            .about(names));
  }
}
