package org.evbuf.monitor;

import static org.evbuf.monitor.Words.named;

import java.util.List;
import org.evbuf.protocol.NodeReport;

/** The replicas whose states have differed from their owners'. */
final class DigestFindings {
  private DigestFindings() {}

  static void differingStates(Sample sample, List<Finding> found) {
    List<NodeReport> nodes =
        sample.map().nodes().stream()
            .flatMap(node -> sample.fresh(node.id()).stream())
            .map(Sample.Dated::report)
            .filter(node -> node.replicas().stream().anyMatch(NodeReport.Replica::differs))
            .toList();
    if (nodes.isEmpty()) {
      return;
    }
    List<String> names = nodes.stream().map(NodeReport::address).toList();
    List<String> groups =
        nodes.stream()
            .flatMap(node -> node.replicas().stream())
            .filter(NodeReport.Replica::differs)
            .map(NodeReport.Replica::group)
            .distinct()
            .sorted()
            .map(String::valueOf)
            .toList();
    found.add(
        Finding.acute(
                "states differ",
                groups.size(),
                "the state of %s differs from the owner's in %s, so a failover may change answers"
                    .formatted(named("node", names), named("group", groups)),
                "This is a bug in evbuf, or bad memory. If an upgrade is under way, go back. Then start the odd node on an empty folder, and keep its old one. That is the owner, if all of a group's other replicas differ from it.")
            .about(names));
  }
}
