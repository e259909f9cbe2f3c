package org.evbuf.bench.time;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.evbuf.bench.record.WaitPart;
import org.evbuf.bench.report.Report;
import org.evbuf.bench.time.TimeReport.Facts;
import org.evbuf.bench.time.TimeReport.Phase;
import org.jspecify.annotations.Nullable;

/** A {@link TimeReport} in Markdown. */
public final class TimeTable {
  private static final String NONE = "-";
  private static final List<TimeUse> OF_NODES_ONLY =
      List.of(
          TimeUse.DECIDING,
          TimeUse.DISK,
          TimeUse.DISK_BUSY,
          TimeUse.DECIDING_RUNS,
          TimeUse.DECIDING_AWAITS_A_CORE);

  private final TimeReport report;
  private final List<String> lines = new ArrayList<>();

  private TimeTable(TimeReport report) {
    this.report = report;
  }

  public static List<String> lines(TimeReport report) {
    TimeTable table = new TimeTable(report);
    table.addOutcome();
    table.addPhases();
    table.addPercents(
        "The nodes' machines until 90% had finished, in percent of all cores."
            + " The columns after idle are in percent of the time that passed.",
        List.of(TimeUse.values()), Phase::nodesPercent);
    table.addPercents(
        "The load's machines, likewise.",
        Arrays.stream(TimeUse.values()).filter(use -> !OF_NODES_ONLY.contains(use)).toList(),
        Phase::loadPercent);
    table.addPercents(
        "What puts waited for, in percent of all their waiting."
            + " Quick ones took under 200 ms, and have no trace.",
        List.of(WaitPart.values()),
        phase -> phase.calls().putWaitPercent());
    table.addLast();
    return table.lines;
  }

  private void addOutcome() {
    lines.add(
        String.format(
            Locale.ROOT,
            "`%s` on %d nodes and %d machines of load, of which %d and %d were measured throughout."
                + " Saved whole%s: %s of %,d events, and %,.0f MB/s in all."
                + " Puts refused: %,d. In doubt: %,d."
                + " Most unread at a node: %s MB. Bytes received over those saved: %s.",
            report.workload(),
            report.nodes(),
            report.shares(),
            report.measuredNodes(),
            report.measuredShares(),
            report.measuredShares() < report.shares() ? ", as far as those saw" : "",
            number("%,d", report.eventsSavedWhole()),
            report.eventsTriggered(),
            report.savedMbPerS(),
            report.refusedPuts(),
            report.unknownPuts(),
            number("%.1f", report.traffic().unreadMbMax()),
            number("%.2f", report.traffic().receivedOverSaved())));
  }

  private void addPhases() {
    addHead(
        "Seconds from each phase's start until so many of its machines had finished."
            + " Waits are the median and the slowest 1%, in ms.",
        Stream.of(
            "Machines",
            "Starts at",
            "Half",
            "90%",
            "Last",
            "Nodes' work with no core idle",
            "Puts",
            "Claims",
            "Verdicts",
            "Unsaved puts"));
    for (Phase phase : report.phases()) {
      addRow(
          phase.name(),
          Stream.of(
              phase.machines()
                  + (phase.ofNodes() ? " nodes" : " of the load")
                  + (phase.unfinished() == 0 ? "" : ", " + phase.unfinished() + " unfinished"),
              number("%.1f", phase.fromS()),
              finish(phase.halfS()),
              finish(phase.ninetyS()),
              finish(phase.lastS()),
              number("%.1f", phase.nodesWithoutIdlingS()),
              wait(phase.calls().putMs()),
              wait(phase.calls().claimMs()),
              wait(phase.calls().verdictMs()),
              number("%,d", phase.calls().unsavedPuts())));
    }
  }

  private <K extends Enum<K>> void addPercents(
      String caption, List<K> columns, Function<Phase, Map<K, Double>> percents) {
    addHead(caption, columns.stream().map(TimeTable::words));
    for (Phase phase : report.phases()) {
      Map<K, Double> percent = percents.apply(phase);
      if (!percent.isEmpty()) {
        addRow(phase.name(), columns.stream().map(column -> number("%.1f", percent.get(column))));
      }
    }
  }

  private void addLast() {
    addHead(
        "The last machines, and the nodes for which the most puts waited over 1 s or in vain."
            + " Speed and work are over the median machine's.",
        Stream.of("Machine", "Was", "Why", "Stolen, %", "Idle, %", "Speed", "Work", "Troubles"));
    for (Phase phase : report.phases()) {
      for (TimeReport.Last last : phase.last()) {
        Double doneS = last.finishedS();
        addFacts(phase, doneS == null ? "unfinished" : number("done at %.1f", doneS), last.facts());
      }
      for (TimeReport.Awaited node : phase.awaited()) {
        addFacts(phase, number("awaited by %,d puts", node.puts()), node.facts());
      }
    }
  }

  private void addFacts(Phase phase, String was, Facts facts) {
    addRow(
        phase.name(),
        Stream.of(
            facts.name(),
            was,
            words(facts.why()),
            number("%.0f", facts.stolenPercent()),
            number("%.0f", facts.idlePercent()),
            number("%.2f", facts.speed()),
            number("%.2f", facts.work()),
            String.join(", ", facts.troubles())));
  }

  private void addHead(String caption, Stream<String> columns) {
    List<String> names = columns.toList();
    lines.addAll(List.of("", caption, ""));
    addRow("Phase", names.stream());
    lines.add("|---|" + "--:|".repeat(names.size()));
  }

  private void addRow(String first, Stream<String> cells) {
    lines.add(cells.collect(Collectors.joining(" | ", "| " + capital(first) + " | ", " |")));
  }

  private static String words(Enum<?> constant) {
    return capital(constant.name().toLowerCase(Locale.ROOT).replace('_', ' '));
  }

  private static String capital(String text) {
    return Character.toUpperCase(text.charAt(0)) + text.substring(1);
  }

  private static String finish(@Nullable Double seconds) {
    return seconds == null ? "never" : number("%.1f", seconds);
  }

  private static String wait(Report.@Nullable Spread ms) {
    return ms == null ? NONE : number("%,.0f", ms.p50()) + " / " + number("%,.0f", ms.p99());
  }

  private static String number(String format, @Nullable Number value) {
    return value == null ? NONE : String.format(Locale.ROOT, format, value);
  }
}
