package org.evbuf.monitor;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.evbuf.client.ClusterStatus;
import org.evbuf.client.ClusterStatus.Unheard;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.NodeReport;
import org.evbuf.protocol.Reply;

/**
 * A status, with every report dated by the monitor's own clock.
 *
 * @param controller the node that leads the controller, or 0 if none answered
 * @param reports by node id
 * @param unheard the nodes that run, but don't report
 * @param missedSinceMs by {@link LinkFindings#missed link}, the first sample in a row that had it
 */
record Sample(
    long atMs,
    ClusterMap map,
    long controller,
    Map<Long, Dated> reports,
    List<Unheard> unheard,
    Map<String, Long> missedSinceMs) {
  /** Nodes report once a second, so this is two reports missed. */
  static final long DOWN_AFTER_MS = 3_000;

  record Dated(NodeReport report, long atMs) {}

  static Sample of(ClusterStatus status, long atMs) {
    Map<Long, Dated> reports = new HashMap<>();
    for (Reply.Heard heard : status.nodes()) {
      reports.put(heard.report().id(), new Dated(heard.report(), atMs - heard.ageMs()));
    }
    Sample sample =
        new Sample(atMs, status.map(), status.controller(), reports, status.unheard(), Map.of());
    return sample.withMissed(Map.of());
  }

  private Sample withMissed(Map<String, Long> before) {
    Map<String, Long> sinceMs = new HashMap<>();
    LinkFindings.missed(up()).forEach(link -> sinceMs.put(link, before.getOrDefault(link, atMs)));
    return new Sample(atMs, map, controller, reports, unheard, sinceMs);
  }

  /**
   * Fills gaps from the sample before. A newly elected controller has heard from nobody, and that
   * must not read as every node being down. With no controller the nodes were asked directly, so a
   * gap is a node that didn't answer.
   */
  Sample following(Sample previous) {
    if (controller == 0) {
      return withMissed(previous.missedSinceMs);
    }
    Map<Long, Dated> merged = new HashMap<>(reports);
    for (ClusterMap.Node node : map.nodes()) {
      merged.computeIfAbsent(node.id(), previous.reports::get);
    }
    return new Sample(atMs, map, controller, merged, unheard, Map.of())
        .withMissed(previous.missedSinceMs);
  }

  Optional<Unheard> unheardAt(String address) {
    return unheard.stream().filter(node -> node.address().equals(address)).findFirst();
  }

  /** Whether some node runs there, even one that distrusts its disk or is not in the map yet. */
  boolean heardAt(String address) {
    return unheardAt(address)
            .filter(node -> node.cause() == ClusterStatus.Cause.UNTRUSTED)
            .isPresent()
        || reports.keySet().stream()
            .flatMap(node -> fresh(node).stream())
            .anyMatch(last -> last.report.address().equals(address));
  }

  /** The reports of the nodes that are up. */
  List<NodeReport> up() {
    return map.nodes().stream()
        .flatMap(node -> fresh(node.id()).stream())
        .map(Dated::report)
        .toList();
  }

  /** The node's report, unless the node is down. */
  Optional<Dated> fresh(long node) {
    return Optional.ofNullable(reports.get(node)).filter(last -> atMs - last.atMs < DOWN_AFTER_MS);
  }
}
