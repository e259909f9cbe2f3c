package org.evbuf.bench.cluster;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.evbuf.bench.record.Conditions;
import org.evbuf.bench.record.Conditions.Change;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Fitness;
import org.evbuf.protocol.NodeReport;

/** Notes the changes from one survey to the next. */
final class ConditionWatch {
  private static final Fitness SILENT = new Fitness(Fitness.Reason.SILENT);

  private final Map<String, List<Change<Fitness>>> fitness = new TreeMap<>();
  private final Map<Integer, List<Change<List<String>>>> voters = new TreeMap<>();
  private final Set<String> silent = new HashSet<>();

  /** A node that was silent may have answered only at the survey's end. */
  void add(Survey survey, int atMs, int endMs) {
    // If most nodes seem silent, it is likelier that this machine stood still.
    if (2 * survey.reports().size()
        < survey.map().nodes().size() - survey.map().shape().replicas()) {
      return;
    }
    for (ClusterMap.Node node : survey.map().nodes()) {
      String address = node.address();
      NodeReport report = survey.reports().get(address);
      Fitness now = report == null ? SILENT : report.gauges().fitness();
      boolean back = report != null && silent.remove(address);
      if (report == null) {
        silent.add(address);
      }
      note(fitness, address, new Change<>(back ? endMs : atMs, now));
    }
    survey.voters().forEach((group, now) -> note(voters, group, new Change<>(atMs, now)));
  }

  static <K, T> void note(Map<K, List<Change<T>>> all, K key, Change<T> seen) {
    List<Change<T>> changes = all.computeIfAbsent(key, unused -> new ArrayList<>());
    if (changes.isEmpty() || !changes.get(changes.size() - 1).value().equals(seen.value())) {
      changes.add(seen);
    }
  }

  /** It begins anew. */
  Conditions take() {
    Conditions taken = new Conditions(new TreeMap<>(fitness), new TreeMap<>(voters));
    fitness.clear();
    voters.clear();
    return taken;
  }
}
