package org.evbuf.cli;

import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.evbuf.client.NodeSurvey;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Gap;
import org.evbuf.protocol.LoggedRun;
import org.evbuf.protocol.RunRecord;

/** What a salvage may have cost beyond the gaps that it lists. */
final class UnlistedLosses {
  private UnlistedLosses() {}

  static Optional<String> ofClosedRuns(ClusterMap map) {
    return map.runs().size() - map.runTable().unclosed().size() <= Gap.LISTED_CLOSED_RUNS
        ? Optional.empty()
        : Optional.of(
            "of the closed runs, only each group's %d highest are listed. `evbuf run show RUN` has the gaps of any"
                .formatted(Gap.LISTED_CLOSED_RUNS));
  }

  /** The salvaged controller restores the runs that groups know, or has already. */
  static String ofForgottenRuns(ClusterMap before, NodeSurvey after) {
    String restored =
        Stream.concat(
                after.map().runs().stream().map(RunRecord::run),
                after.reports().stream()
                    .flatMap(node -> node.forgotten().stream())
                    .map(LoggedRun::run))
            .filter(run -> before.run(run).isEmpty())
            .distinct()
            .sorted()
            .map(String::valueOf)
            .collect(Collectors.joining(", "));
    return (restored.isEmpty()
            ? ""
            : "runs that the controller had forgotten may have lost events in every salvaged group: %s. `evbuf run show RUN` has their gaps\n"
                .formatted(restored))
        + "a run that `evbuf run list` now lacks is lost. Only a dump of a node that is shut out can have it";
  }
}
