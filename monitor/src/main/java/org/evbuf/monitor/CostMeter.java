package org.evbuf.monitor;

import java.util.HashMap;
import java.util.Map;

/**
 * Turns the cluster's running totals into costs that no episode has been charged yet. Totals move a
 * second or two before the finding that explains them. The history's file holds these fields.
 */
final class CostMeter {
  String cluster = "";
  private Map<String, Long> refusedByNode = new HashMap<>();
  private long deadTotalMs;
  private long unservedTotal;

  private long refused;
  private long deadMs;
  private long unserved;

  void read(Summary.Facts facts) {
    if (facts.cluster().isEmpty()) {
      return;
    }
    Summary.Busy busy = facts.busy();
    // The nodes themselves count what they refuse for space or in an overload.
    long reported = facts.unservedPuts() + facts.putsRefusedForGood();
    if (!facts.cluster().equals(cluster)) {
      cluster = facts.cluster();
      refusedByNode = new HashMap<>();
      deadTotalMs = busy.deadTimeMs();
      unservedTotal = reported;
    }
    // Nodes that have just restarted know less than there was.
    deadMs += Math.max(0, busy.deadTimeMs() - deadTotalMs);
    deadTotalMs = Math.max(deadTotalMs, busy.deadTimeMs());
    unserved += Math.max(0, reported - unservedTotal);
    unservedTotal = Math.max(unservedTotal, reported);
    facts.nodes().stream()
        .filter(node -> !node.condition().silent())
        .forEach(node -> readNode(node.id(), node.refusedFragments()));
  }

  /** Takes a node's count of refusals since it started. */
  void readNode(String node, long total) {
    Long before = refusedByNode.put(node, total);
    if (before != null) {
      boolean restarted = total < before;
      refused += total - (restarted ? 0 : before);
    }
  }

  boolean any() {
    return refused + deadMs + unserved > 0;
  }

  void charge(Episode episode) {
    episode.refusedFragments += refused;
    episode.deadMs += deadMs;
    refused = 0;
    deadMs = 0;
    chargeUnserved(episode);
  }

  /** Clients report those puts once they have given up on them, and the controller is back. */
  void chargeUnserved(Episode episode) {
    episode.refusedFragments += unserved;
    unserved = 0;
  }
}
