package org.evbuf.bench.time;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.ToDoubleFunction;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;
import org.evbuf.bench.record.Hit;
import org.evbuf.bench.record.Measurements;
import org.evbuf.bench.record.ShareRecord;
import org.evbuf.bench.record.Usage;
import org.evbuf.bench.record.UsageLog;
import org.evbuf.bench.report.Report;
import org.evbuf.bench.time.TimeReport.Facts;
import org.evbuf.bench.time.TimeReport.Why;
import org.evbuf.protocol.Fitness;
import org.jspecify.annotations.Nullable;

/** What the nodes' machines, or the load's, did in some time. */
final class Machines {
  /** A machine is worse than the median one if it differs by this factor. */
  private static final double NOTABLE = 1.25;

  private final Measurements run;
  private final long fromMs;
  private final long toMs;
  private final Usage.Count work;
  private final Map<String, Spent> byName = new HashMap<>();

  /** Of a node that restarted, in the process that lived longest then. */
  private record Spent(Usage usage, double probeUs) {
    double percent(TimeUse use) {
      return use.percentOf(usage);
    }
  }

  /** The times are by the run's clock. */
  Machines(Measurements run, boolean ofNodes, long fromMs, long toMs) {
    this.run = run;
    this.fromMs = fromMs;
    this.toMs = toMs;
    work = ofNodes ? Usage.Count.STORED_BYTES : Usage.Count.SENT_BYTES;
    if (ofNodes) {
      run.nodeUsage().forEach(log -> add(log.address(), log));
    } else {
      run.shares()
          .forEach(share -> add(nameOf(share), fromMs < 0 ? share.connecting() : share.usage()));
    }
  }

  static String nameOf(ShareRecord share) {
    return "share " + share.share().index();
  }

  private void add(String name, UsageLog log) {
    // The samples around a time reach beyond it, by half a second at each end on average.
    long marginMs = Math.min(500, (toMs - fromMs) / 4);
    long startMs = run.startEpochMs();
    double probeUs = median(log.samples().stream().mapToDouble(Usage::probeUs));
    log.between(startMs + fromMs + marginMs, startMs + toMs - marginMs)
        .filter(usage -> usage.epochMs() > 0)
        .ifPresent(
            usage ->
                byName.merge(
                    name,
                    new Spent(usage, probeUs),
                    (one, other) -> one.usage.epochMs() >= other.usage.epochMs() ? one : other));
  }

  /** The mean over the machines, in percent. Empty if none was sampled. */
  Map<TimeUse, Double> timeUse() {
    Map<TimeUse, Double> percent = new EnumMap<>(TimeUse.class);
    for (TimeUse use : TimeUse.values()) {
      all(spent -> spent.percent(use))
          .average()
          .ifPresent(mean -> percent.put(use, Report.round(mean)));
    }
    return percent;
  }

  /** How long their work would have taken, had it been spread so that no core idled. */
  @Nullable Double withoutIdlingS() {
    double busy = all(spent -> spent.usage.perMs(Usage.Count.MACHINE_BUSY_MS)).sum();
    double unused =
        all(spent ->
                spent.usage.perMs(Usage.Count.MACHINE_IDLE_MS)
                    + spent.usage.perMs(Usage.Count.MACHINE_IO_WAIT_MS))
            .sum();
    return Report.roundOrNull((toMs - fromMs) / 1e3 * busy / (busy + unused));
  }

  Facts factsOf(String name) {
    List<String> troubles = new ArrayList<>(faultsOf(name));
    boolean hit = !troubles.isEmpty();
    run.cluster()
        .delays()
        .conditions()
        .fitnessOf(name, fromMs, toMs)
        .filter(Fitness::needsRelief)
        .map(fitness -> "seen as " + fitness.reason().name().toLowerCase(Locale.ROOT))
        .distinct()
        .forEach(troubles::add);
    Spent own = byName.get(name);
    if (own == null) {
      return new Facts(name, hit ? Why.A_FAULT : Why.UNKNOWN, troubles, null, null, null, null);
    }
    double speed = 1 / overMedian(own, Spent::probeUs);
    double left = overMedian(own, spent -> 100 - spent.percent(TimeUse.STOLEN));
    double share = overMedian(own, spent -> spent.usage.perMs(work));
    Why why = Why.WAITING_FOR_OTHERS;
    if (hit) {
      why = Why.A_FAULT;
    } else if (speed * left < 1 / NOTABLE) {
      why = Why.A_SLOWER_MACHINE;
    } else if (share > NOTABLE) {
      why = Why.MORE_WORK;
    } else if (own.percent(TimeUse.IDLE) < 100 - 100 / NOTABLE) {
      why = Why.BUSY_LIKE_THE_REST;
    }
    return new Facts(
        name,
        why,
        troubles,
        Report.round(own.percent(TimeUse.STOLEN)),
        Report.round(own.percent(TimeUse.IDLE)),
        Report.roundOrNull(speed),
        Report.roundOrNull(share));
  }

  private List<String> faultsOf(String name) {
    Stream<Hit> hits =
        run.hits().stream()
            .filter(hit -> hit.nodes().contains(name) && hit.atUs() / 1000 < toMs)
            .filter(hit -> Objects.requireNonNullElse(hit.overUs(), Span.NEVER) / 1000 > fromMs);
    return hits.sorted(Comparator.comparingLong(Hit::atUs))
        .map(hit -> hit.kind().name().toLowerCase(Locale.ROOT))
        .toList();
  }

  private double overMedian(Spent own, ToDoubleFunction<Spent> figure) {
    return figure.applyAsDouble(own) / median(all(figure));
  }

  private DoubleStream all(ToDoubleFunction<Spent> figure) {
    return byName.values().stream().mapToDouble(figure);
  }

  private static double median(DoubleStream values) {
    double[] sorted = values.sorted().toArray();
    return sorted.length == 0 ? Double.NaN : sorted[sorted.length / 2];
  }
}
