package org.evbuf.bench.cluster;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.evbuf.bench.load.RunClock;
import org.evbuf.bench.record.Conditions.Change;
import org.evbuf.bench.record.Milestones;
import org.evbuf.bench.record.Milestones.Copies;
import org.evbuf.bench.record.Milestones.Holding;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.NodeReport;

/** Gathers {@link Milestones} from the surveys. A silent node stays as it was. */
final class MilestoneWatch {
  private static final long BACKLOG_MS = 2000;

  /** The run's clock isn't known yet while the cluster forms. */
  private final long beganNanos = System.nanoTime();

  private final Map<String, Long> heardNanos = new HashMap<>();
  private final Set<String> formed = new HashSet<>();
  private final Map<Integer, List<String>> voters = new HashMap<>();
  private final Map<String, List<Change<Holding>>> holdings = new HashMap<>();
  private final Map<Integer, List<Change<Copies>>> copies = new HashMap<>();

  void add(Survey survey) {
    int atMs = (int) ((survey.nanos() - beganNanos) / 1_000_000);
    Set<Integer> lacking = survey.groupsLackingCopies();
    voters.putAll(survey.voters());
    for (ClusterMap.Group group : survey.map().groups()) {
      var now =
          new Copies(lacking.contains(group.id()), voters.getOrDefault(group.id(), List.of()));
      ConditionWatch.note(copies, group.id(), new Change<>(atMs, now));
    }
    survey
        .reports()
        .forEach(
            (address, report) -> {
              heardNanos.put(address, survey.nanos());
              if (survey.map().groups().size() > 1 && isReady(report, lacking)) {
                formed.add(address);
              }
              Holding now = formed.contains(address) ? holdingOf(report) : Holding.FORMING;
              ConditionWatch.note(holdings, address, new Change<>(atMs, now));
            });
  }

  private static boolean isReady(NodeReport report, Set<Integer> lacking) {
    return !report.gauges().warming()
        && !report.replicas().isEmpty()
        && report.replicas().stream().noneMatch(replica -> lacking.contains(replica.group()));
  }

  private static Holding holdingOf(NodeReport report) {
    if (report.runs().stream().allMatch(run -> run.ledger().held() == 0)) {
      return Holding.NOTHING;
    }
    return report.gauges().oldestReadyMs() >= BACKLOG_MS ? Holding.BACKLOG : Holding.EVENTS;
  }

  /** Without the nodes that have been silent since before the start, such as in an earlier run. */
  Milestones by(RunClock clock) {
    heardNanos.forEach(
        (address, nanos) -> {
          if (clock.timeUs(nanos) < 0) {
            holdings.remove(address);
          }
        });
    int beganMs = (int) (clock.timeUs(beganNanos) / 1000);
    return new Milestones(shifted(holdings, beganMs), shifted(copies, beganMs));
  }

  private static <K, T> Map<K, List<Change<T>>> shifted(Map<K, List<Change<T>>> all, int ms) {
    Map<K, List<Change<T>>> shifted = new TreeMap<>();
    all.forEach(
        (key, changes) ->
            shifted.put(
                key,
                changes.stream()
                    .map(each -> new Change<>(each.atMs() + ms, each.value()))
                    .toList()));
    return shifted;
  }
}
