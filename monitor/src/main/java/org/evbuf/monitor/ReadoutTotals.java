package org.evbuf.monitor;

import static java.util.stream.Collectors.groupingBy;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.evbuf.monitor.Readout.State;
import org.evbuf.protocol.ReadoutReport;
import org.evbuf.protocol.ReadoutReport.Counts;
import org.evbuf.protocol.ReadoutReport.Progress;

/**
 * Adds up what the nodes have seen of one run's readouts. Each is judged against the others, so a
 * pause of the trigger or a slow cluster blames none.
 */
final class ReadoutTotals {
  private static final long SILENT_AFTER_MS = 1_000;

  /** A readout that sends seldom is silent only once it has missed so many turns. */
  private static final int MISSED_TURNS = 3;

  private static final long RECENT_MS = 1000L * ReadoutReport.RECENT_SECONDS;

  private ReadoutTotals() {}

  /** The worst first, and then by subdetector and name. */
  static List<Readout> of(List<ReadoutReport> reports) {
    List<ReadoutReport> all =
        reports.stream().collect(groupingBy(ReadoutReport::name)).values().stream()
            .map(ReadoutTotals::sum)
            .toList();
    NavigableMap<Long, Progress> reached = reachedWithin(all);
    List<ReadoutReport> silent = all.stream().filter(each -> isLeftBehind(each, reached)).toList();
    Predicate<ReadoutReport> isSilent = Set.copyOf(silent)::contains;
    int usualLagMs = median(all.stream().filter(isSilent.negate()).mapToInt(ReadoutReport::lagMs));
    Set<String> replaced = Successors.replaced(all, isSilent);
    List<Readout> readouts = new ArrayList<>();
    for (ReadoutReport each : all) {
      State state;
      if (isSilent.test(each)) {
        state = replaced.contains(each.name()) ? State.REPLACED : State.SILENT;
      } else if (each.recent().refused() > 0) {
        state = State.REFUSED;
      } else if (Math.max(each.lagMs() - usualLagMs, each.ownDelayMs()) >= ReadoutReport.LATE_MS) {
        state = State.LATE;
      } else {
        state = overdueMs(each) > RECENT_MS ? State.QUIET : State.OK;
      }
      readouts.add(describe(each, state));
    }
    return readouts.stream()
        .sorted(
            Comparator.comparing(Readout::state)
                .thenComparingInt(
                    each -> each.subdetectors().isEmpty() ? -1 : each.subdetectors().get(0))
                .thenComparing(Readout::name))
        .limit(ReadoutReport.MOST_KEPT)
        .toList();
  }

  private static ReadoutReport sum(List<ReadoutReport> byNode) {
    BitSet subdetectors = new BitSet();
    Progress progress = byNode.get(0).progress();
    long knownMs = 0;
    long silentMs = Long.MAX_VALUE;
    Counts total = Counts.NONE;
    Counts recent = Counts.NONE;
    for (ReadoutReport each : byNode) {
      subdetectors.or(BitSet.valueOf(each.subdetectors()));
      progress = progress.plus(each.progress());
      knownMs = Math.max(knownMs, each.knownMs());
      silentMs = Math.min(silentMs, each.silentMs());
      total = total.plus(each.total());
      recent = recent.plus(each.recent());
    }
    long staleMs = silentMs + RECENT_MS;
    List<ReadoutReport> heard = byNode.stream().filter(each -> each.silentMs() < staleMs).toList();
    ReadoutReport any = byNode.get(0);
    return new ReadoutReport(
        any.run(),
        any.name(),
        subdetectors.toByteArray(),
        progress,
        knownMs,
        silentMs,
        median(heard.stream().mapToInt(ReadoutReport::lagMs)),
        total,
        recent,
        median(heard.stream().mapToInt(ReadoutReport::ownDelayMs)));
  }

  /** By a time of silence, how far those have come that were heard since. */
  private static NavigableMap<Long, Progress> reachedWithin(List<ReadoutReport> all) {
    NavigableMap<Long, Progress> reached = new TreeMap<>();
    all.forEach(each -> reached.merge(each.silentMs(), each.progress(), Progress::plus));
    reached.replaceAll(
        (ms, own) ->
            Optional.ofNullable(reached.lowerEntry(ms))
                .map(later -> own.plus(later.getValue()))
                .orElse(own));
    return reached;
  }

  private static long overdueMs(ReadoutReport readout) {
    long usualPauseMs =
        (readout.knownMs() - readout.silentMs()) / Math.max(1, readout.total().messages() - 1);
    return readout.silentMs() - SILENT_AFTER_MS - MISSED_TURNS * usualPauseMs;
  }

  /**
   * Whether one that is well ahead of it has been heard much later. One that is late, or resends,
   * is not ahead of those that have sent all there is, nor is one that has sent only events of
   * other trigger types.
   */
  private static boolean isLeftBehind(ReadoutReport readout, NavigableMap<Long, Progress> reached) {
    Progress own = readout.progress();
    Map.Entry<Long, Progress> others = reached.lowerEntry(overdueMs(readout));
    return others != null
        && isBehind(readout, Progress.higher(own.settled(), others.getValue().lastSharedWith(own)));
  }

  private static boolean isBehind(ReadoutReport readout, long event) {
    Progress progress = readout.progress();
    long turns =
        readout.total().saved() / Math.max(1, BitSet.valueOf(readout.subdetectors()).cardinality());
    long usualStep =
        turns < 2 ? 0 : Long.divideUnsigned(progress.settled() - progress.first(), turns - 1);
    return Long.compareUnsigned(
            Long.divideUnsigned(event - progress.settled(), MISSED_TURNS), usualStep)
        > 0;
  }

  private static int median(IntStream values) {
    int[] sorted = values.sorted().toArray();
    return sorted.length == 0 ? 0 : sorted[(sorted.length - 1) / 2];
  }

  private static Readout describe(ReadoutReport sum, State state) {
    double seconds = ReadoutReport.RECENT_SECONDS;
    return new Readout(
        sum.name(),
        state,
        BitSet.valueOf(sum.subdetectors()).stream().boxed().toList(),
        sum.recent().saved() / seconds,
        sum.recent().bytes() / seconds,
        Long.toUnsignedString(sum.progress().last()),
        sum.silentMs(),
        Math.max(sum.lagMs(), sum.ownDelayMs()),
        sum.total().saved(),
        sum.total().refused(),
        sum.recent().refused() / seconds,
        sum.total().refused() > 0 && sum.progress().last() != sum.progress().settled());
  }
}
