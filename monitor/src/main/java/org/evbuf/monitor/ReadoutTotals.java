package org.evbuf.monitor;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toSet;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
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

  private static final int LATE_AFTER_MS = 500;
  private static final long RECENT_MS = 1000L * ReadoutReport.RECENT_SECONDS;

  private ReadoutTotals() {}

  /** The worst first, and then by subdetector and name. */
  static List<Readout> of(List<ReadoutReport> reports) {
    List<ReadoutReport> all =
        reports.stream().collect(groupingBy(ReadoutReport::name)).values().stream()
            .map(ReadoutTotals::sum)
            .toList();
    List<ReadoutReport> silent = all.stream().filter(each -> isLeftBehind(each, all)).toList();
    Predicate<ReadoutReport> isSilent = Set.copyOf(silent)::contains;
    int usualLagMs = median(all.stream().filter(isSilent.negate()).mapToInt(ReadoutReport::lagMs));
    Set<String> replaced = replaced(all, silent);
    List<Readout> readouts = new ArrayList<>();
    for (ReadoutReport each : all) {
      State state;
      if (isSilent.test(each)) {
        state = replaced.contains(each.name()) ? State.REPLACED : State.SILENT;
      } else if (each.recent().refused() > 0) {
        state = State.REFUSED;
      } else {
        state = each.lagMs() - usualLagMs >= LATE_AFTER_MS ? State.LATE : State.OK;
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
    int lagMs =
        median(
            byNode.stream()
                .filter(each -> each.silentMs() < staleMs)
                .mapToInt(ReadoutReport::lagMs));
    ReadoutReport any = byNode.get(0);
    return new ReadoutReport(
        any.run(),
        any.name(),
        subdetectors.toByteArray(),
        progress,
        knownMs,
        silentMs,
        lagMs,
        total,
        recent);
  }

  /**
   * Whether one that is well ahead of it has been heard much later. One that is late, or resends,
   * is not ahead of those that have sent all there is, nor is one that has sent only events of
   * other trigger types.
   */
  private static boolean isLeftBehind(ReadoutReport readout, List<ReadoutReport> all) {
    long usualPauseMs = activeMs(readout) / Math.max(1, readout.total().messages() - 1);
    long overdueMs = readout.silentMs() - SILENT_AFTER_MS - MISSED_TURNS * usualPauseMs;
    return overdueMs > 0
        && isBehind(
            readout,
            all.stream()
                .filter(other -> other.silentMs() < overdueMs)
                .mapToLong(other -> other.progress().lastSharedWith(readout.progress()))
                .reduce(readout.progress().settled(), Progress::higher));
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

  private static long activeMs(ReadoutReport readout) {
    return readout.knownMs() - readout.silentMs();
  }

  /**
   * A default name changes with its process, and nothing says whom a newcomer follows. So the
   * readouts that one may follow are replaced only once they all have a newcomer.
   */
  private static Set<String> replaced(List<ReadoutReport> all, List<ReadoutReport> silent) {
    List<Set<String>> followed = all.stream().map(each -> mayFollow(each, silent)).toList();
    List<Set<String>> ofNewcomers = followed.stream().filter(some -> !some.isEmpty()).toList();
    Set<String> replaced = new HashSet<>();
    for (int i = 0; i < all.size(); i++) {
      Set<String> candidates = followed.get(i);
      if (activeMs(all.get(i)) >= SILENT_AFTER_MS
          && !replaced.containsAll(candidates)
          && ofNewcomers.stream().filter(candidates::containsAll).count() >= candidates.size()) {
        replaced.addAll(candidates);
      }
    }
    return replaced;
  }

  /** The readouts of its subdetectors that fell silent before it came: of its own host, if any. */
  private static Set<String> mayFollow(ReadoutReport newcomer, List<ReadoutReport> silent) {
    BitSet subdetectors = BitSet.valueOf(newcomer.subdetectors());
    List<ReadoutReport> earlier =
        silent.stream()
            .filter(each -> each.silentMs() > newcomer.knownMs())
            .filter(each -> BitSet.valueOf(each.subdetectors()).intersects(subdetectors))
            .toList();
    List<ReadoutReport> ofItsHost =
        earlier.stream().filter(each -> hostOf(each).equals(hostOf(newcomer))).toList();
    return (ofItsHost.isEmpty() ? earlier : ofItsHost)
        .stream().map(ReadoutReport::name).collect(toSet());
  }

  private static String hostOf(ReadoutReport readout) {
    return readout.name().substring(0, readout.name().lastIndexOf(':') + 1);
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
        sum.lagMs(),
        sum.total().saved(),
        sum.total().refused(),
        sum.recent().refused() / seconds,
        sum.total().refused() > 0 && sum.progress().last() != sum.progress().settled());
  }
}
