package org.evbuf.server.controller;

import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.MapEdit.Raise;
import org.evbuf.protocol.NodeRelease;
import org.evbuf.protocol.NodeReport;
import org.evbuf.protocol.Reply;
import org.evbuf.server.support.Refusals;
import org.jspecify.annotations.Nullable;

/**
 * Takes the cluster to a higher level, in two edits. The operator's order raises the map's {@code
 * nextLevel}, for which each node marks its file. Once all have, the {@code level} follows.
 */
final class Finalization {
  private final ClusterMap map;
  private final NodeLiveness liveness;

  Finalization(ClusterMap map, NodeLiveness liveness) {
    this.map = map;
    this.liveness = liveness;
  }

  /** Adds the first edit to {@code raises}, or returns the refusal. */
  @Nullable Reply order(int level, List<Raise> raises) {
    if (level <= map.nextLevel()) {
      return null;
    }
    List<ClusterMap.Node> lacking = nodesWithout(node -> node.release().speaks(level));
    if (!lacking.isEmpty()) {
      return Refusals.invalid(
          "%d of the nodes may lack level %d: %s"
              .formatted(lacking.size(), level, whatItRuns(lacking.get(0))));
    }
    raises.add(new Raise(map.level(), level));
    return null;
  }

  private String whatItRuns(ClusterMap.Node node) {
    NodeReport report = liveness.fresh(node.id());
    return report == null
        ? node.address() + " doesn't report. Start it, or declare it lost"
        : "%s runs %s. Upgrade it".formatted(node.address(), report.release().release());
  }

  /**
   * The step that is due. A marked file also shows an order that the controller has forgotten, as
   * by a salvage.
   */
  Optional<Raise> next() {
    int marked =
        liveness.freshReports().stream()
            .mapToInt(report -> report.release().diskLevel())
            .reduce(map.nextLevel(), Math::max);
    if (marked > map.nextLevel()) {
      return Optional.of(new Raise(map.level(), marked));
    }
    return marked > map.level() && nodesWithout(node -> node.diskLevel() >= marked).isEmpty()
        ? Optional.of(new Raise(marked, marked))
        : Optional.empty();
  }

  /** Those in the cluster whose recent report doesn't show this. */
  private List<ClusterMap.Node> nodesWithout(Predicate<NodeRelease> shown) {
    return map.nodes().stream()
        .filter(node -> !node.retired())
        .filter(
            node -> {
              NodeReport report = liveness.fresh(node.id());
              return report == null || !shown.test(report.release());
            })
        .toList();
  }
}
