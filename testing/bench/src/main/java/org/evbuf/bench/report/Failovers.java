package org.evbuf.bench.report;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.evbuf.bench.record.ClusterFigures;
import org.evbuf.bench.record.Election;
import org.evbuf.bench.record.Hit;
import org.evbuf.bench.workload.Trigger;
import org.evbuf.bench.workload.Workload;
import org.evbuf.monitor.DelayText;
import org.jspecify.annotations.Nullable;

/**
 * What each fault cost, and the elections that no fault explains.
 *
 * @param firstFalseElections a sentence for each of the first ten
 */
public record Failovers(
    List<Failover> failovers, int handovers, int falseElections, List<String> firstFalseElections) {
  /** A fault's elections begin before its end, or this soon after. */
  static final long AFTERMATH_US = 5_000_000;

  /** How far from its planned time a fault from outside is looked for. */
  private static final long OUTSIDE_US = 1_000_000;

  /**
   * One fault.
   *
   * @param groups how many it cost their owner or their majority
   * @param elected how many of those had an election
   * @param servedMs from the fault until each of these served again
   * @param overS when its nodes were back, or listened again
   * @param normalAfterS from then until no put was unsaved, and each second's p99 was under 1 s
   */
  public record Failover(
      String fault,
      double atS,
      int groups,
      int elected,
      @Nullable Served servedMs,
      @Nullable Double overS,
      @Nullable Double normalAfterS,
      String sentence) {}

  public record Served(long p50, long p90, long max) {}

  /** The puts that fell due in each of so many seconds were {@code normal} or not. */
  static Failovers of(ClusterFigures cluster, Workload workload, int seconds, IntPredicate normal) {
    List<Election> left = new ArrayList<>(cluster.delays().elections());
    int handovers = (int) left.stream().filter(each -> each.stages().handedOver()).count();
    List<Hit> hits =
        Objects.requireNonNullElseGet(cluster.hits(), () -> presumed(workload, left)).stream()
            .sorted(Comparator.comparingLong(Hit::atUs))
            .toList();
    List<Failover> failovers = new ArrayList<>();
    // An election is the latest fault's that can have caused it.
    for (int i = hits.size() - 1; i >= 0; i--) {
      Hit hit = hits.get(i);
      List<Election> caused = causedBy(hit, left);
      left.removeAll(caused);
      failovers.add(0, describe(hit, caused, normalAfterS(hit, hits, seconds, normal)));
    }
    left.removeIf(each -> each.stages().handedOver());
    return new Failovers(
        failovers,
        handovers,
        left.size(),
        left.stream()
            .limit(10)
            .map(
                each ->
                    String.format(
                        Locale.ROOT, "At %.1f s, %s.", each.beganUs() / 1e6, clause(each, 0)))
            .toList());
  }

  /** A fault from outside is taken to have hit the groups that fell silent when it was planned. */
  private static List<Hit> presumed(Workload workload, List<Election> elections) {
    List<Hit> hits = new ArrayList<>();
    for (Workload.Fault fault : workload.faults()) {
      long atUs = Trigger.micros(fault.atS());
      List<Integer> groups =
          elections.stream()
              .filter(each -> !each.stages().handedOver())
              .filter(each -> Math.abs(each.beganUs() - atUs) < OUTSIDE_US)
              .map(each -> each.stages().group())
              .distinct()
              .toList();
      Double forS = fault.forS();
      hits.add(
          new Hit(
              fault.kind(),
              atUs,
              List.of(),
              groups,
              forS == null ? null : atUs + Trigger.micros(forS)));
    }
    return hits;
  }

  /** Each group's next election. One more is a false one. */
  private static List<Election> causedBy(Hit hit, List<Election> elections) {
    long untilUs =
        Objects.requireNonNullElse(hit.overUs(), Long.MAX_VALUE - AFTERMATH_US) + AFTERMATH_US;
    return hit.groups().stream()
        .flatMap(
            group ->
                elections.stream()
                    .filter(each -> each.stages().group() == group && each.servedUs() > hit.atUs())
                    .limit(1))
        .filter(each -> each.beganUs() < untilUs)
        .sorted(Comparator.comparingLong(Election::servedUs))
        .toList();
  }

  /** Null if the puts weren't normal before the next fault, or the end of the load. */
  private static @Nullable Double normalAfterS(
      Hit hit, List<Hit> hits, int seconds, IntPredicate normal) {
    Long overUs = hit.overUs();
    if (overUs == null) {
      return null;
    }
    // A put that fell due just before the next fault is still under way when that strikes.
    int from = (int) (overUs / 1_000_000);
    int until =
        hits.stream()
            .filter(next -> next.atUs() > overUs)
            .mapToInt(next -> (int) (next.atUs() / 1_000_000) - 1)
            .reduce(seconds, Math::min);
    int normalFrom =
        IntStream.range(from, until).filter(normal.negate()).max().orElse(from - 1) + 1;
    return normalFrom >= until ? null : Report.round(Math.max(0, normalFrom - overUs / 1e6));
  }

  private static Failover describe(Hit hit, List<Election> caused, @Nullable Double normalAfterS) {
    long[] ms = caused.stream().mapToLong(each -> (each.servedUs() - hit.atUs()) / 1000).toArray();
    Served served = ms.length == 0 ? null : new Served(rank(ms, 0.5), rank(ms, 0.9), rank(ms, 1));
    String kind = hit.kind().name().toLowerCase(Locale.ROOT);
    StringBuilder sentence =
        new StringBuilder(
            String.format(
                Locale.ROOT,
                "At %.2f s %s of %s: %d of %d groups had an election",
                hit.atUs() / 1e6,
                kind,
                targets(hit),
                ms.length,
                hit.groups().size()));
    if (served != null) {
      Election last = caused.get(ms.length - 1);
      sentence.append(
          String.format(
              Locale.ROOT,
              ", and served after %d/%d/%d ms (p50/p90/max); the last, %s",
              served.p50,
              served.p90,
              served.max,
              clause(last, (last.beganUs() - hit.atUs()) / 1000)));
    }
    Double overS = Optional.ofNullable(hit.overUs()).map(us -> Report.round(us / 1e6)).orElse(null);
    if (overS != null) {
      sentence.append(
          String.format(
              Locale.ROOT,
              "; it was over at %.1f s, and puts were %s",
              overS,
              normalAfterS == null
                  ? "not seen normal again"
                  : String.format(Locale.ROOT, "normal %.1f s later", normalAfterS)));
    }
    return new Failover(
        kind,
        Report.round(hit.atUs() / 1e6),
        hit.groups().size(),
        ms.length,
        served,
        overS,
        normalAfterS,
        sentence + ".");
  }

  private static String targets(Hit hit) {
    return switch (hit.nodes().size()) {
      case 0 -> "an unknown node";
      case 1, 2, 3 -> String.join(", ", hit.nodes());
      default -> hit.nodes().size() + " nodes";
    };
  }

  private static String clause(Election election, long lateMs) {
    return String.format(
        Locale.ROOT,
        "for group %d, %s %s",
        election.stages().group(),
        election.node(),
        DelayText.stages(election.stages(), lateMs));
  }

  private static long rank(long[] sorted, double fraction) {
    return sorted[(int) Math.ceil(fraction * sorted.length) - 1];
  }
}
