package org.evbuf.monitor;

import static org.evbuf.monitor.Finding.standing;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.evbuf.protocol.NodeReport;

/** The links that are cut between nodes that both work. */
final class LinkFindings {
  /** Nodes that have just started or woken have dialled each other, and reported that, by then. */
  static final long LASTING_MS = 5_000;

  private LinkFindings() {}

  /** The pairs of nodes that each miss the other, as "a:1 and b:1". */
  static List<String> missed(List<NodeReport> up) {
    Map<Long, NodeReport> byId =
        up.stream().collect(Collectors.toMap(NodeReport::id, node -> node));
    List<String> links = new ArrayList<>();
    for (NodeReport one : up) {
      for (long missed : one.gauges().unreached()) {
        NodeReport other = byId.get(missed);
        if (other != null
            && one.address().compareTo(other.address()) < 0
            && other.gauges().unreached().contains(one.id())) {
          links.add(one.address() + " and " + other.address());
        }
      }
    }
    return links;
  }

  static List<String> lasting(Sample sample) {
    return sample.missedSinceMs().entrySet().stream()
        .filter(link -> sample.atMs() - link.getValue() >= LASTING_MS)
        .map(Map.Entry::getKey)
        .sorted()
        .toList();
  }

  static void cuts(Sample sample, List<Finding> found) {
    List<String> links = lasting(sample);
    if (!links.isEmpty()) {
      String more =
          links.size() > 1 ? ", nor can " + Words.count(links.size() - 1, "more pair") : "";
      found.add(
          standing(
                  "cut link",
                  links.size(),
                  "nodes " + links.get(0) + " can't reach each other" + more,
                  "Check the network between them. Their groups work round it, but may stop if another node fails.")
              .about(links));
    }
  }
}
