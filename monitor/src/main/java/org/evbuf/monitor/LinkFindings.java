package org.evbuf.monitor;

import static org.evbuf.monitor.Finding.standing;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.evbuf.protocol.NodeReport;

/** The links that are cut between nodes that both work. */
final class LinkFindings {
  private LinkFindings() {}

  /**
   * Each end must miss the other. One that has just started or woken may simply not have dialled.
   */
  static void cuts(Sample sample, Traffic traffic, List<Finding> found) {
    Map<Long, NodeReport> steady =
        sample.up().stream()
            .filter(node -> traffic.ranThroughout(node.id(), Survey.LATELY_S))
            .collect(Collectors.toMap(NodeReport::id, node -> node));
    List<String> links = new ArrayList<>();
    for (NodeReport one : steady.values()) {
      for (long missed : one.gauges().unreached()) {
        NodeReport other = steady.get(missed);
        if (other != null
            && one.address().compareTo(other.address()) < 0
            && other.gauges().unreached().contains(one.id())) {
          links.add(one.address() + " and " + other.address());
        }
      }
    }
    if (!links.isEmpty()) {
      String first = links.stream().min(Comparator.naturalOrder()).orElseThrow();
      String more =
          links.size() > 1 ? ", nor can " + Words.count(links.size() - 1, "more pair") : "";
      found.add(
          standing(
                  "cut link",
                  links.size(),
                  "nodes " + first + " can't reach each other" + more,
                  "Check the network between them. Their groups work round it, but may stop if another node fails.")
              .about(links));
    }
  }
}
