package org.evbuf.bench.report;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Collectors;
import org.evbuf.bench.record.History;
import org.evbuf.bench.record.Usage;
import org.evbuf.bench.record.Usage.Count;
import org.evbuf.bench.record.UsageLog;

/** Lines on how busy the nodes' and the shares' machines were, which presume one to a machine. */
public final class MachineLoads {
  private static final List<Figure> FIGURES =
      List.of(
          new Figure("cores", "%.2f", Count.MACHINE_BUSY_MS, 1),
          new Figure("process", "%.2f", Count.CPU_MS, 1),
          new Figure("stolen", "%.2f", Count.MACHINE_STOLEN_MS, 1),
          new Figure("packets", "%.0f", Count.MACHINE_PACKETS, 1000),
          new Figure("resent", "%.0f", Count.MACHINE_RESENT_PACKETS, 1000));

  /** What was counted in so many milliseconds. */
  private record Figure(String name, String format, Count count, int ms) {
    double of(Usage spent) {
      return ms * spent.perMs(count);
    }
  }

  private record Machine(String name, Usage spent) {}

  private MachineLoads() {}

  /** For the whole load and, unless {@code everyS} is 0, for each such period. */
  public static List<String> lines(History history, int everyS) {
    List<UsageLog> shares =
        history.shares().stream()
            .map(each -> new UsageLog("share" + each.share().index(), each.usage().samples()))
            .toList();
    List<String> lines = new ArrayList<>(lines("nodes", history.nodeUsage(), history, everyS));
    lines.addAll(lines("loads", shares, history, everyS));
    return lines;
  }

  private static List<String> lines(String name, List<UsageLog> logs, History history, int everyS) {
    long startMs = history.leader().startEpochMs();
    long lengthMs = (long) (1000 * history.leader().workload().seconds());
    List<String> lines = new ArrayList<>();
    line(logs, startMs, startMs + lengthMs)
        .ifPresent(line -> lines.add(name + " (median/max a second): " + line));
    for (long atMs = 0; everyS > 0 && atMs < lengthMs; atMs += 1000L * everyS) {
      String period = "  " + atMs / 1000 + " s: ";
      line(logs, startMs + atMs, startMs + atMs + 1000L * everyS)
          .ifPresent(line -> lines.add(period + line));
    }
    return lines;
  }

  private static Optional<String> line(List<UsageLog> logs, long fromMs, long toMs) {
    // The samples around a period reach beyond it, by half a second at each end on average.
    long marginMs = Math.min(500, (toMs - fromMs) / 4);
    List<Machine> machines =
        logs.stream()
            .flatMap(
                log ->
                    log
                        .between(fromMs + marginMs, toMs - marginMs)
                        .map(spent -> new Machine(log.address(), spent))
                        .stream())
            .toList();
    return machines.stream()
        .max(Comparator.comparingDouble(machine -> FIGURES.get(0).of(machine.spent)))
        .map(
            busiest ->
                FIGURES.stream()
                        .map(figure -> spread(figure, machines))
                        .collect(Collectors.joining(" "))
                    + " busiest="
                    + busiest.name);
  }

  private static String spread(Figure figure, List<Machine> machines) {
    double[] values =
        machines.stream().mapToDouble(machine -> figure.of(machine.spent)).sorted().toArray();
    String format = "%s=" + figure.format + "/" + figure.format;
    return String.format(
        Locale.ROOT, format, figure.name, values[values.length / 2], values[values.length - 1]);
  }
}
