package org.evbuf.bench.report;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evbuf.bench.record.Conditions;
import org.evbuf.bench.record.History;
import org.evbuf.bench.record.Usage;
import org.evbuf.bench.record.UsageLog;
import org.evbuf.protocol.Fitness;

/**
 * One node or share through the run. A share has no fitness.
 *
 * @param fitness by the time in seconds at which it changed
 * @param stolenPercent of one core, for each second; -1 where it wasn't sampled
 */
public record MachineTimeline(
    String name, Map<Double, Fitness.Reason> fitness, List<Integer> stolenPercent) {

  static List<MachineTimeline> of(History history, int seconds) {
    Conditions conditions =
        Objects.requireNonNull(history.leader().cluster()).delays().conditions();
    Map<String, List<UsageLog>> usage =
        history.nodeUsage().stream().collect(Collectors.groupingBy(UsageLog::address));
    long startMs = history.leader().startEpochMs();
    Stream<MachineTimeline> nodes =
        conditions.fitness().entrySet().stream()
            .map(
                node ->
                    new MachineTimeline(
                        node.getKey(),
                        reasons(node.getValue()),
                        stolen(usage.getOrDefault(node.getKey(), List.of()), startMs, seconds)));
    Stream<MachineTimeline> shares =
        history.shares().stream()
            .map(
                share ->
                    new MachineTimeline(
                        "share" + share.share().index(),
                        Map.of(),
                        stolen(List.of(share.usage()), startMs, seconds)));
    return Stream.concat(nodes, shares).toList();
  }

  private static Map<Double, Fitness.Reason> reasons(List<Conditions.Change<Fitness>> changes) {
    TreeMap<Double, Fitness.Reason> reasons = new TreeMap<>();
    for (Conditions.Change<Fitness> change : changes) {
      if (reasons.isEmpty() || reasons.lastEntry().getValue() != change.value().reason()) {
        reasons.put(change.atMs() / 1e3, change.value().reason());
      }
    }
    return reasons;
  }

  /** A second takes the figure of the two samples around its middle. */
  private static List<Integer> stolen(List<UsageLog> lives, long startMs, int seconds) {
    return IntStream.range(0, seconds)
        .mapToLong(second -> startMs + 1000L * second + 500)
        .mapToObj(
            atMs ->
                lives.stream()
                    .flatMap(life -> life.between(atMs, atMs + 1).stream())
                    .map(spent -> (int) (100 * spent.perMs(Usage.Count.MACHINE_STOLEN_MS)))
                    .findFirst()
                    .orElse(-1))
        .toList();
  }
}
